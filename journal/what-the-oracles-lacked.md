# What the oracles lacked

Several lost updates needed `COPY`, a locking cursor, `SKIP LOCKED`, a routine or a trigger inside an update, or a procedure that commits. `fuzz-outcomes` and the outcome oracle had come to send those. The lock oracle and the simulator's storm had not.

| check | what it has now |
|---|---|
| The simulator's `deposits` | All of those, under every fault, in two databases with the two meanings of READ COMMITTED. Its first 40 seeds made 2,115 deposits, and passed |
| The lock oracle | Locks that `COPY`, triggers and procedures take, while the checkers' stream lags. They are a test of their own, so the older seeds keep their workloads |
| A termination at each millisecond of a request | It is to catch two mutants of "57P01 after a commit", which was the one loss without any |

The last failed twice while it was being written, both times for a wrong expectation. A termination that a commit holds back cancels the next statement, so 57014 is a third possible answer.
The second version then took the 57P01 that follows the end of that exchange for the request's own answer.

## A cut that only an answer had told of

Seed 1752081661 of the storm failed with a false basis, and the oracle was wrong. A follower of the sequencer had just restarted. It saw that it and the leader had synced the cut of epoch 279, and said so in its answer to a request for a snapshot.
Nobody had been pushed that cut yet, and the oracle knew only those that were. It now also takes a cut that an answer has called committed, once an entry names it, and looks for it on the disks like any other.
