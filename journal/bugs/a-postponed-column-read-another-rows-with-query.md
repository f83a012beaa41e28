# A lateral subquery read another row's WITH query

Found by the tester of queries, a model.

## How it showed

Beside a left join, a LATERAL subquery that summed its own WITH query gave every row the figures of one row.

## Cause

The optimizer computes costly columns after a join. That took them away from their `With` node, which a lookup join runs for a whole batch before the first column is computed.

## Fix

A column that reads a WITH query of its own input stays where it is.

## Tests

`tests/stories/volatile_functions/number_of_calls.story::a_with_query_in_a_lateral_subquery_belongs_to_its_own_row` and `tests/stories/queries/queries.story`.
