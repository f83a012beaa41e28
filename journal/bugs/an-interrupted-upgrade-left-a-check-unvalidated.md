# An interrupted upgrade left a check unvalidated in silence

Found by the tester of [the renewal of checks](a-misread-check-emptied-a-restored-table.md), a model. That fix had caused it.

**How it showed.** `upgrade` was ended while it validated a renewed check. A second run succeeded, and did not mention it.

**Cause.** Only the command's memory held that the check had been valid.

**Fix.** Each run names every `NOT VALID` check that the two sets of rules read differently. It does not validate it, since its owner may have made it so. The check binds new rows all along.

**Test.** `backup/an_interrupted_upgrade_leaves_no_sound_check_unvalidated.py`.
