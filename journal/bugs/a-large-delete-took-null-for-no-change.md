# A large `DELETE` took a rival's NULL for no change

Found by a tester of 0.5.0, a model, in three forms. All need PostgreSQL's READ COMMITTED, and 0.4.1 has none of them.

## How it showed

- A purge deleted holds that a checkout had confirmed meanwhile by `SET expires = NULL` (S1).
- After one rival's update, `DELETE … WHERE random() < 0.9` removed 83% of the rows (S2).
- After one rival's update, a purge of wide rows ran out of memory (S5).

## Cause

Beyond 16 MB of rows, a plain `DELETE` keeps NULL in place of the columns from which no key follows. A recheck compares the kept row with the stored one, and repeats only the steps whose columns differ.
So a rival's NULL looked like no change, and every other row looked changed, was tested again, and was put back whole. `ledgerline.verify_rechecks` turned the saving off, and so could not see it.

## Options

| option | outcome |
|---|---|
| Keep the columns that the recheck reads | Not built. A condition on the wide column would keep it all |
| Keep a digest of what is left out | Not built. It tells that a row has changed but not in which column, so the statement would test more than a small one does, and start afresh more often |
| A value that stands for "not kept" | Not built. It has the digest's fault, and every match on a value would have to know of it |
| **Read the row again as it was found** | Kept. The statement holds that snapshot anyway |

## Fix

`locking/omitted.rs` makes each row whole before its recheck, and takes the columns out of the result again. So the recheck sees exactly what a small statement's would. It takes as many rows at a time as fit in a quarter of those 16 MB.
`ledgerline.verify_rechecks` now runs on this path too.

## Cost

A large `DELETE` that has met a changed row reads its rows twice for each recheck, and not once. One that meets none does nothing new.

## Tests

`tests/stories/waits/large_deletes.story`, in the configurations with tiny sizes, and a mutant. `tests/bugs/isolation/a_large_delete_of_wide_rows_outlasts_one_update.py` has the memory.
