# A restored table is not in the audit log

**This bug is open.**

## Who found it

The tester of the operator's tools, a model.

## How it showed

`restore --table` created a table, and no gateway logged it. 0.4.0 does the same.

## Cause

The command runs its session in its own process. By reading, so does `upgrade` for the checks and indexes that it renews.

## Fix

None was tried. To print the lines at the operator's terminal would pass the test, and put nothing in the log that is collected. A real fix needs a new message to a gateway, and the release's messages are already recorded.

## Test

`tests/bugs/access/a_restored_table_is_in_the_audit_log.py` is expected to fail.
