# A restored table lacked row security

Found by the tester of open leads, a model.

## How it showed

A member of `pg_read_all_data` read hidden rows in the copy.

## Cause

The copy had no grants, but that role needs none.

## Fix

The copy has row security with no policy, if the table or a partition had it in the backup or has it now.

## Test

`backup/a_restored_table_shows_no_row_that_its_policies_hide.py`.
