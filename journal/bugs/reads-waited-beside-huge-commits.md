# Reads waited beside huge commits

Found by the tester of limits, a model, on 0.4.0. **The bug is still open.**

**How it showed.** Beside four commits of 2 million rows each, a read of another table took 2.6 to 4.3 s.

**Try.** We hoped that it would do to have [huge commits take turns](stores-held-several-huge-commits-at-once.md). It did not. In two runs on four shared cores, with a lightly optimised build, the longest read took 4.0 s, and the longest write 3.4 and 7.2 s.
A third run, at a load of 111 on 32 cores, was cut off after about four minutes.

**Cause.** The profile is flat. The gateway's thread goes through the write set several times without a pause, and then frees it. Each checker also takes in and frees its part at once. So one commit alone is enough, and each of those passes would have to be divided into turns.

**Test.** `tests/bugs/limits/reads_end_within_two_seconds_beside_large_commits.py`, which is expected to fail.
