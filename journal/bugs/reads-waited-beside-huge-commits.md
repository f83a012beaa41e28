# Reads waited beside huge commits

Found by the tester of limits, a model, on 0.4.0.

**How it showed.** Beside four commits of 2 million rows each, a read of another table took 2.6 to 4.3 s.

**A try that failed.** We hoped that it would do to have [huge commits take turns](stores-held-several-huge-commits-at-once.md). In two runs on four shared cores, the longest read still took 4.0 s, and the longest write 3.4 and 7.2 s.

**Cause.** The gateway's thread went through each write set several times without a pause, and could not even time a read out meanwhile. A profile of the four commits, fully optimised:

| pass | seconds | fix |
|---|---|---|
| Encoding the entry | 4.5 | In turns |
| Listing the keys for the checkers | 3.2 | In turns |
| Freeing the writes | 2.2 | In turns, after a commit |
| Finding a key of each bucket, to await storage | 1.0 | 256 seeks |
| Counting the writes for the cache | 0.9 | In turns |
| Listing the keys to read again | 0.5 | In turns |

**Fix.** A pass over more than 65,536 keys runs on a small fiber, which pauses for a millisecond after each 16,384. A statement's checkpoints would not do: they may stop it, and make it rest beside traffic while its snapshot grows old.
We first left the freeing to a helper thread. But then a procedure that commits would never be credited with that memory.

On four shared cores, lightly optimised, the longest read now took 0.9 s and the longest write 1.1 s.

**What is left.** A rollback still frees at once, which takes about half a second for 2 million rows. A checker still takes about as long to judge or apply its part.

**Cost.** About 0.4 ms of pauses for each thousand rows of such a commit.

**Tests.** `reads_end_within_two_seconds_beside_large_commits.py` and `other_sessions_get_turns_while_a_large_commit_is_prepared.py`, in `tests/bugs/limits`.
