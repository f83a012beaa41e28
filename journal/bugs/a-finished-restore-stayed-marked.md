# A finished restore stayed marked as unfinished

Found by the tester of backups and upgrades, a model.

## How it showed

`up` refused the directory as unfinished, and `restore` as holding data.

## Cause

A second run wrote the mark without looking again. A kill after the last commit left the same state.

## Fix

The look and the mark are made under the directory's lock. A marked directory that is found open and with data loses its mark. The mark names what was to be restored, so that a run for another moment does not report success.

## Test

`backup/a_restore_that_is_run_twice_leaves_a_directory_that_starts.py`.
