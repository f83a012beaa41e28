# A standby on 0.4.0 followed an upgraded primary

Found by the tester of the operator's tools, a model.

**How it showed.** The standby said that it was under a second behind, but `promote` failed.

**Cause.** Only the labels of a backup's JSON files had the raised format, and a running follower reads only segments.

**Fix.** From format 9, a segment's head ends with its format. 0.4.0 cannot decode that, so its follower ends with "malformed bytes", and the standby's lag shows.

**Cost.** It is a change of the stored form, by a few bytes in each segment. Those from before `ledgerline upgrade` are as they were.

**Test.** `backup/a_standby_of_the_last_release_that_says_it_is_current_can_be_promoted.py`.
