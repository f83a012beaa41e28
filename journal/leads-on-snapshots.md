# Leads on snapshots and locks, and what came of them

**Problem.** Testers of 0.5.0, models, left suspicions that had no reproduction, and earlier pages had left some cases open.

**Decision.** Two were bugs, and are fixed. The others are recorded here, with why they are none or were not settled.

| lead | outcome |
|---|---|
| At the default level, a booking gets 23P01 for one that was deleted after its snapshot | No bug. The transaction still sees that booking, and its refusal is right at its snapshot, as a duplicate key's is. After a lock or a delta that both have taken, it sees the deletion or gets 40001 |
| A commit that rereads at a new snapshot ignores a lost parent lock | No bug. The child then commits only if all that it has read is unchanged, which is the order in which it came after the holder. `a_child_whose_parent_lock_was_lost…` shows both outcomes |
| A checker that misses a generation and gets the same keys could grant a lock before it has read the other checker's commits | A bug, found by reading. The commit's check would have caught a lost update, but the holder could be shown an old row. All its keys now count as newly gained, which `crates/commit/checker/tests/generations.rs` tests |
| A transaction with a delta catches 23503, and a rival adds the parent | A bug, found by reading. The missing parent now counts as read, except at `REPEATABLE READ` in a database with PostgreSQL's READ COMMITTED |
| A scan after a large `DELETE` or `UPDATE` differed from PostgreSQL's, twice, unprinted | Not reproduced by itself. [The large `DELETE`](bugs/a-large-delete-took-null-for-no-change.md) would explain it if there was a rival |
| A loop in a `DO` block keeps a volatile function's value from before its wait | No bug. It is PostgreSQL's own answer, and the statement starts again if it goes on to write that row |
| `NO ACTION` is checked after all cascades, a volatile function is called less often after a wait, and a function's row is converted | Not attempted. Their marked tests stay |
| `NOWAIT` was once refused for 93 ms during a `scale` | Not attempted. It did not recur in 141 scales then |
| A load that loses only its hints has no test | It has one now, which holds, but does not catch that rule's mutant |
| Two races of a sequence's owner have no test | Not attempted |
| A lock that is given back during a hand-over may stay, and a repeated pick may hold more rows | Not attempted |
