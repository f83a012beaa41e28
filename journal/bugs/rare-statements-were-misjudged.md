# Rare statements were misjudged

## How it showed

These were run, although PostgreSQL rejects them: a recursion whose terms differ in length or precision, a column that is grouped only after a cast to a wider integer,
an enum's label in the transaction that added it, and `count(DISTINCT …)` of unlike records.

These failed, although it answers them: comparing a timestamp with a date beyond all timestamps, a `RANGE` frame that is infinite or ends beyond all integers, `bit_or` of bit strings,
an `inet` with leading zeros or few octets, a cast from `xid8` to `xid`, a variable in the path of `@?`, an `ON CONFLICT` whose condition is narrower than its index's, and a name that a join's alias hides.

## Cause

The causes are separate. Each was a rule that had been left out.

## Fix

Each now has PostgreSQL's rule. The domains of `information_schema` are refused. A view that is already stored is not held to the new rules of recursion and grouping.
`bind/implication.rs` knows `AND`, `OR`, `IS NOT NULL` and comparisons with constants, which is less than PostgreSQL can prove.

## Tests

`expressions/rejected_statements::rare_statements_get_an_answer_or_a_refusal`, `expressions/rejected_statements::more_statements_that_postgresql_rejects_are_rejected` and `constraints/deferred_constraints::ambiguous_queries_and_changes_beside_deferred_checks_are_rejected` in
`tests/stories`, and `tests/stories/expressions/rare_forms.story`. Two cases of the second were [fixed later](later-syntax-was-accepted.md), and have moved unchanged to `types/records::later_syntax_and_unlike_records_are_rejected`.

## Attempts to break it

A second review compared with PostgreSQL 134 recursions, 25 groupings, 216 conditions of `ON CONFLICT`, 48 frames, 24 comparisons of dates, aliased joins and new labels.
One query had worked and now failed: [a subquery that groups by an outer column](an-outer-column-had-to-be-grouped.md). Five that PostgreSQL rejects still ran: see [the next fix](doubtful-names-and-locks-were-misjudged.md).
Views that the new rules reject were restored from a backup of 18dfe327. They answered, also after their table and its columns had been renamed.
They found the cases that moved to other files as strict as before.

## Cost

The edges of a `RANGE` frame over `bigint` are computed as `numeric`, which is slower.
