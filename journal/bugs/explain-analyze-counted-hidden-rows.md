# `EXPLAIN ANALYZE` counted hidden rows

Found by the tester of rights, a model.

## How it showed

Under a policy with a subquery or a volatile function, the plan told how many hidden rows passed the role's own comparison.

## Cause

Only a scan's two own counts were withheld. Its rows still counted hidden ones if the policy was tested above it, and so did the loops of the policy's subquery.

## Fix

If anything in a plan hides rows, only the main plan's operators above those rows have counts. Subqueries, `WITH` queries, whatever is below a barrier and all round trips have none.

## Tests

`tests/bugs/access/explain_analyze_counts_no_row_that_a_policy_hides.py`.

## Cost

A role under a policy learns less about its plans.
