# A standby took forms beyond its version

Found by the tester of the operator's tools, a model.

**How it showed.** A standby at version 8 followed its upgraded primary. Once promoted it said that it could still go back, but 0.4.0 served nothing from it.

**Cause.** A backup's format was compared only with the binary's, and never with the cluster's version.

**Fix.** `restore`, `restore --follow` and `promote` compare it with the version before they load or seal anything, and say to run `ledgerline upgrade`. So does a follower for each segment, which [now names its format](an-old-standby-followed-an-upgraded-primary.md).

**Cost.** A standby that is upgraded after its primary falls behind meanwhile, and cannot be promoted until then.

**Tests.** `backup/a_standby_that_was_never_upgraded_can_go_back_or_says_no.py` and `backup/a_standby_that_is_upgraded_late_goes_on.py`.
