# A restored table took another label of its enum

Found by the tester of open leads, a model.

## How it showed

After a label was renamed and its name used again, unpaid orders came back as paid.

## Cause

Values went as the backup's labels into the living type.

## Fix

In the backup's own cluster, a value gets the living label of its rank, and a type is found by its oid. In another cluster an oid proves nothing, so a label that has another rank in what may be the same type is refused.

## Test

`backup/a_restored_table_follows_a_renamed_label_of_an_enum.py`.
