# Some definitions were judged otherwise than in PostgreSQL

Found by the tester of SQL and by reviewers of nearby fixes, all models.

| how it showed | cause | fix |
|---|---|---|
| A replaced view's column could lose or change its domain | Only base types were compared | Domains are compared too |
| An index could cast an array to or from text, or text to an interval. PostgreSQL cannot restore that | These casts are immutable here, and stable there | A new definition goes by what PostgreSQL declares. Stored ones, and those of a dump, still work |
| An index on a `bytea` as text got 42P17 | That text depends on `bytea_output`, although PostgreSQL calls it immutable | It is refused with 0A000 and a hint. To accept it would let two writers compute different entries |
| An index on `t = ANY (ARRAY[…])` of rows got 42P17 | The array was cast to `record[]`, which is not immutable | No cast is made, once the cluster is upgraded. 0.4.0 could not bind such an index |
| A check could have `coalesce(t, ROW(…))` | Both were of the type `record` | A new one gets 42804 |
| The storage parameter `0x1p-1074` was rejected | All that was below the normal reals counted as inexact | As in C, one that is exact is taken |
| To drop a column that another table names as a field was refused | Only views and bodies were looked for | It gets 2BP01, or cascades |

## What was tried

To compare the views' domains outright would fail a dump that first makes a view of `NULL::amount`, and then gives it `lag(total)`. We lose the domain there, and PostgreSQL does not. So a column that may have lost one passes.

## Cost

A migration that 0.4.0 took and PostgreSQL rejects for the first, second or fifth reason now fails here too.

## Tests

`domains/checks_and_casts::a_replaced_view_keeps_its_columns_domains`, and the stories `tests/stories/schema/judged_definitions.story` and `tests/stories/differences/own_missing_forms.story`.
