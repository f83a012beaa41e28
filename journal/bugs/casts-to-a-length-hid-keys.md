# Casts to a length hid keys

## How it showed

A second review of [the fix for `ROLLUP (w, w::varchar(9))`](rare-keys-records-and-loops-were-run.md) found these.

- With `w` and that cast as two outputs, `GROUPING` was refused, and `GROUPING SETS (w, 2)` gave wrong subtotals.
- Under `GROUPING SETS (i, i::numeric)`, `i::numeric(5, 1)` was NULL in the wrong rows.
- `v::char(2)` grouped by `v::bpchar`, and `ARRAY[v]::varchar(9)[]` grouped by `v::varchar(9)`, failed with 42803.

## Cause

Two outputs that were alike could not be two keys, so the cast was kept to tell them apart. And we made one cast of the type and the length, where PostgreSQL makes two, or one for each element.

## Fix

- A key is an expression together with the output that it is. Of several that are alike, `GROUPING` means the first in `GROUP BY`, and any other expression the first among the outputs. The refusal is gone.
- In a query with `GROUP BY`, a string, a `numeric` or a time gets its type and then its length. The length of an `ARRAY[…]` goes to its elements. A `smallint` subscript of `jsonb` is first an `integer`.
- Branches of one domain have no cast, so `ARRAY[d]` is no longer grouped by `d::text`.

A stored view that now fails is bound again with its casts as written.

## Tests

`queries/grouping::two_outputs_that_are_alike_are_two_keys_of_a_rollup`, `queries/grouping::a_key_is_found_within_a_cast_to_a_length` and `domains/checks_and_casts::branches_of_one_domain_are_not_grouped_by_its_base_type` in `tests/stories`.
Some 40,000 groupings were compared with PostgreSQL 15 and 4f9b8974. None that both run is rejected. Six views that 4f9b8974 made kept their rows and types. Two kinds that both releases reject wrongly are marked in `a_rare_spelling_of_a_key_is_grouped.py`.

## Totals that still differ

PostgreSQL 15 simplifies expressions before it looks for the keys in them, and so loses some. We give the answer that the query asks for. Its own are accidents:

- In the total of `SELECT v::text::varchar … GROUP BY ROLLUP (v::text)` it showed `'2'` when it hashed and NULL when it sorted the same three rows. Of 185 differing queries, 85 changed their answers there with the plan or the order of the rows.
- Most others contradict themselves. `SELECT coalesce('1', w), coalesce('1', w) IS NULL … GROUP BY ROLLUP (1)` gives NULL and false in one row, and `ROW(w)` does likewise. With the key in a subquery that it may not merge, `ROW(w)` gives our answer.
- Of two keys that are alike it may sort by the wrong one, and its `DISTINCT` then drops rows that differ.

## Attempts to break it

A second review compared 2,800 groupings with repeated outputs, parameters, casts, `DISTINCT` and windows. None that 4f9b8974 and PostgreSQL both run is rejected.
Of 416 views that 4f9b8974 had stored, and of 350 tried through its dump and a new one, only those with [an older bug](an-array-of-integers-lost-its-bits.md) changed their rows.
The case that `tests/stories/differences/own_differences.story` had for the refusal is now the last of `queries/grouping::two_outputs_that_are_alike_are_two_keys_of_a_rollup`. That is as strict: it demands the exact rows, holds on PostgreSQL, and fails on 4f9b8974.

## Cost

`ARRAY[d]` and its like now fail under `GROUP BY d::text`, as in PostgreSQL, also in routines that were stored before.
