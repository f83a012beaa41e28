# Checking rows against their catalog

## The problem

`verify` compares replicas, and all three agree on a duplicate. And `twins` had missed three bugs in the paths for OR.

## The check of rows

`scripts/check-rows.sql` is one `DO` block that makes its queries from the catalog, so any client can run it, also on PostgreSQL.

Its first form passed on PostgreSQL and not here. `pg_get_partition_constraintdef` is refused, so bounds are now read from their text. The check of exclusions silently found nothing by `conexclop`, so operators are read from the definition.
The second showed only because `tests/the_check_of_rows_finds_each_kind_of_flaw.py` requires each kind of flaw to be found.

It does not check GIN indexes, or which hash partition a key belongs in. SQL cannot force an index, so a lookup may use another one with the same keys.

`fuzz-stored-sql` does not end with it, since it replaces the functions of checks under old rows on purpose. The recorder in `tests/promises` does not yet.

`schema-stress` now has vandals for partitions, and runs the check in each audit. One run of 40 s had 11 attachments, 13 detachments and 52 audits, and found nothing.

## ORs in `twins`

Tables of 40 rows never have their indexes compete. So each seed now ends with ORs over 600 rows, which are wide in one seed of ten. The statements before that are as they were.

| bug that was put back | seeds that found it |
|---|---|
| One alternative's limit applied to all | 15 of 40 |
| A second OR lost an alternative | 23 of 32 |
| The keys that were put off were forgotten | 4 of 300 |
| None | 0 of 300 |

On a63ecfa0 the three were put back again, and were found by 20 of 59 seeds, 21 of 30, and 4 of about 130. Without them, 130 seeds passed. So did 40 s of `schema-stress`, with 6 attachments, 5 detachments and 22 audits.
