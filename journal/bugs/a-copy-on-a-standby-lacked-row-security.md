# A copy on a standby lacked row security

## Who found it

The tester of the operator's tools, a model.

## How it showed

After a switch, a table got row security and a new name. `restore --table` of its old name gave a copy without row security, which a member of `pg_read_all_data` could read.

## Cause

The living table was looked for by its oid only in the cluster that took the backup. A promoted standby has the same oids, and is another cluster.

## Fix

The oid counts in any cluster. In an unrelated one that can give a copy row security that it does not need, which hides rows until its owner turns it off. That is the safe mistake.

## Test

`tests/bugs/backup/a_renamed_table_is_restored_with_its_row_security_after_a_switch.py`.
