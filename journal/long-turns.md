# Long turns: naming them, and telling busy from dead

**Problem.** Nothing made a pass yield, and nothing said when one had not. A thread that was kept for 400 ms lost its sessions' locks. To excuse its own long turns, a checker asked for grace in advance, which a frozen one got too.

**Decision.** The runtime names every turn of over 20 ms of processor time. A stand-in thread says that a node in a long turn is alive. The worst passes go in slices.

**The number.** The longest turn of an `UPDATE` of two unique columns in 900,000 rows was 6.1 s. Beside it, a read of one row now waits 0.44 s at most. A frozen checker with 800,000 locks is replaced in 0.74 s, where it took 8 s.

All lengths here are processor time on a machine whose load was two to three times its cores, which makes them longer by its caches. "Before" is 0.5.0's release build, and "after" is built at optimisation level 1. Each is one run.

## Naming a turn

`runtime::turn` times a node's turn, the switch's, a batch of a gateway thread's sessions, each question to that thread, and each of its chores. Tasks of the first thread of a gateway, other than its node, are not timed.

| option | cost | verdict |
|---|---|---|
| Read the thread's processor time before and after each turn | 2 × 575 ns | Needless |
| Read the wall clock twice, and the processor time only after a long turn, against a reading that is at most 10 ms old | 2 × 28 ns for a turn, and 575 ns in each 10 ms | Chosen. A turn may seem up to 10 ms shorter than it was, and never longer |
| Tokio's hooks around each poll | | They need an unstable flag, and give no name |

The costs are those of `clock_gettime` in a loop of a million calls, three times, within 1%. No benchmark of the whole system was run.

The log names only the task. To find the function, a preloaded library sampled the stack of any thread that had computed for 32 ms since its last `epoll_wait`. That needs no new build, and found all that follows in three runs.

## Busy or dead

| option | verdict |
|---|---|
| Publish a thread's leases for another thread to renew | Each new lease would cost the hot path a shared write. A list that is published only with each renewal lacks the newest leases |
| A checker asks for grace only just before a long turn | It would have to hold its stream before each new topology, and decoding a huge message is a long turn that it cannot foresee |
| Another thread says "this node is busy", and the listener knows what follows | Chosen. It costs a turn one atomic store, and a process 20 wake-ups a second |

The stand-in speaks only if the node's turn is overdue and its thread has computed for 10 ms since, for 30 s at most. So a frozen, stuck or starved gateway loses its locks as before. It dials only then.
A checker's grace still bounds how long it is excused, and still says how long its heir waits for its locks.

## Slices

A checkpoint would not do for most passes of the transaction crate. It may stop the statement halfway through an undo, and it lets others look at a state that is borrowed. So `governor::give_way` yields and does nothing else, and a pass calls it after each 2,048 of its own steps.

Two things nearly went wrong. To yield reopened the session's account of memory within `uncharged`, so a million locks would have counted against the statement.
And the first version let go of the state between two slices. The confirmation of long holders then could have met bases that pointed beyond a half-undone list. The state now stays borrowed for reading while a pass gives way.

| pass, for 800,000 or 900,000 rows | before | mended by |
|---|---|---|
| Undoing a statement that has outgrown one entry | 6,120 ms | Slices |
| Probing new unique keys | 1,080 ms | Checkpoints |
| `ROLLBACK TO` | 750 to 980 ms | Slices |
| Noting locks | 140 to 730 ms | Slices |
| A commit that has only locked | 410 ms | Slices |
| Choosing and sorting the keys to ask for | 200 ms | Slices |
| Ending a statement that has locked | 110 to 200 ms | Slices |
| Asking whether a transaction has written anything, which a chore did again and again | 110 ms, at level 1 | A counter |
| Freeing a transaction after `ROLLBACK` | 170 to 270 ms, at level 1 | The thread frees it over its next turns. That replaces the commit's own way |
| For 2,000 partitions: touching their guards, conforming them, noting their definitions | 200 to 730 ms | Slices and checkpoints |

## Long turns that remain

| role | turn | length |
|---|---|---|
| checker | Judging a huge attempt (`decide`) | 180 to 630 ms for 800,000 keys, and 810 ms for an index on 2,000 partitions |
| checker | Applying its epoch (`follow_stream`), with `forget_some` | 110 to 570 ms |
| checker | Decoding a huge check, and `Keys::tidy` | 60 to 70 ms |
| checker | Handing over or adopting many locks | Not measured |
| gateway's cache | Applying an epoch of 2.7 million keys (`follow_stream`) | 1,260 ms |
| gateway's thread | Encoding a huge check or entry | 80 to 220 ms |
| gateway's thread | `release_free_memory`, in the report | 60 to 290 ms |
| gateway's thread | Gathering a statement's keys (`lock_first`), and freeing its changes | 50 to 70 ms |
| gateway's thread | Growing the list of writes to undo, which copies it | 50 to 90 ms. The longest turn of a session in a later run, 172 ms, was not sampled |
| gateway's thread | For 2,000 partitions: `flaws` in each change of the family, `Difference::add`, and `truncate` | 60 to 110, 100 to 130, and 220 ms |
| router | Merging a huge entry | 130 ms |
| storage | Looking ahead in a huge epoch | 50 to 70 ms |

`the_commit_of_a_large_transaction_takes_no_long_turn` in `tests/bugs/limits` is marked for these. The checker's are the worst, since they hold up other commits.

These were only read, or not looked at:

- A cancel, a refresh, `SKIP LOCKED`, foreign keys, staging and READ COMMITTED with a million rows were not sampled.
- If a checker freezes just as it hands over, its heir still waits for all of its grace.
- `with_brief_hints` shortens the list of reliances without lowering the bases that point into it. A wait inside it under READ COMMITTED may therefore leave a base beyond the list's end. That has not been reproduced.
- Creating partitions in one transaction is quadratic, though it yields: each 500 of 2,000 took 3, 7, 14 and 23 s.

## A seed that failed

At f5af4ba8, `simulator -s loads 930000116` fails every time: 30 s after the faults have stopped, a store is still copying one range. It has sent 867,000 reads elsewhere, and has attached 418 files.
That seed [had once made no progress before](loads-through-files.md), and this is an open bug, probably of storage.

In that commit a checker sent signs of life for any grace at all, and this seed takes an attempt of three keys for a huge one. So the run took another path from its first change of schema on. No partition moved after 1.4 s, so the end of grace played no part.
Those messages were needless for a grace of up to 500 ms, and have been taken out again. **That only puts the seed back on its old path, and mends nothing.** Use that commit to trace the bug.
A guess from reading: each attached file makes the copier drop its requests for those keys (`Copier::note_attached`), so loads that go on may keep a copy from ending. That guess was not the cause of the other two seeds that failed so: [a store caught up one bucket at a time](bugs/a-store-caught-up-one-bucket-at-a-time.md).
