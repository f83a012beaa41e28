# A repair never ended beside slow disks

Found by the tester of the old leads, a model.

**How it showed.** A store had one flipped bit, and each read of a table file took its peers 20 ms. After two minutes it still kept the damaged file of 0.6 MB, was not ready, and did not compact.

**Cause.** A peer had a fixed second to read a page from its disk. A late answer was dropped, and the same page was asked for again.

**Fix.** That time doubles with each late page, up to 32 s, as it does for the copiers of rows and of row logs. Whether a peer has flushed is still asked with one second, so a dead one is passed over as soon as before.

**Test.** `tests/bugs/storage/a_repair_ends_although_the_peers_disks_are_slow.py`.
