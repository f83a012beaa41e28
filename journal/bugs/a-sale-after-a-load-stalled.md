# A sale after a load stalled

Found by the developer who ran [the full attempt](../the-full-attempt.md), a model, on 90 machines. **The bug is still open.**

We tried it on four cores of a machine that others were using, with a lightly optimised build. Three connections for each gateway loaded 3 GB into stores of 256 MB, and a sale of a minute began at once.

| run | commits offered a second | the machine's load, on 32 cores | failed requests | what showed |
|---|---|---|---|---|
| 1 | 349 | About 110 | 87,691 | Reads queued in the generator. The run was wrong: its rate came from a cluster without the history, and our own tests shared its cores |
| 2 | 63, half of a settled 127 | About 200 | 2,457 | Commits stopped twice for over 10 s, in `COMMIT` itself. Reads went on |
| 3 | 63 | About 50 | 0 | It was to trace run 2, and had no stall. Other tests shared its cores, so its load took 352 s in place of 139, which was gentler |

The audit and `verify` passed in all three.

**Cause.** Not traced, since run 2 kept no log. There are two guesses. The journals' syncs may have waited for the shared disk. Or compaction, which has a low priority, was starved: a congested store does not flush, and so no journal is trimmed.

**Test.** `tests/bugs/storage/a_sale_right_after_a_load_fails_no_request.py`, which is expected to fail.
