# An importer failed because another had finished its import

## How it showed

A test of the import failed now and then with "the target database is not empty", or "another importer is at work".

## Cause

After a passing error an importer lets go of its lock and begins again, knowing nothing. The waiting `--cut-over` took the lock and did the rest.

## Fix

A command remembers that it has had the lock, has seen the import and has asked for the cut-over. It waits for the other, and ends as that did. The state is read at one snapshot.

## Tests

In `tests/bugs/import`: `an_importer_whose_cut_over_another_made_ends_well.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried three `--cut-over` commands at once beside the importer, in one run without faults. All four ended well.

## Cost

None.
