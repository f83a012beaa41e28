# Marks under locks

**Problem.** At the default level a transaction reads at one snapshot, and a lock moves that snapshot only if its key has changed. `FOR SHARE`, an upsert that passed over its row and a new child
changed no key. So the next holder counted at its old snapshot: two tickets of a quota of one were sold, and an order was charged without its last line, with no error.

**Decision.** Every commit leaves a mark at each key that it has locked and not written. A child shares a key of its own with `FOR UPDATE`, and asks for it beside its read of the parent.

**The number.** With 20 ms to every checker and store, a checkout with `FOR UPDATE` on one parent and a child of two others takes 64.0 ms before it is learned and 43.2 ms after. Without the foreign keys it takes 64.3 and 43.9 ms.
That is simulated time, in `parent_locks_cost_a_checkout_no_round_trip`. Processor time was not measured.

## How we knew

Four reproductions showed four cases. To find the rest we wrote down what PostgreSQL locks, as a strength for each way to take a lock, and ran every pair at three timings on one gateway and on two.
On PostgreSQL 15 the second session waits exactly where the table says that locks conflict, so the table is right. It is `tests/bugs/locks/whoever_gets_a_lock_sees_all_that_was_done_under_it.py`.

Writing the table out added cases that nobody had reported: a row that a `BEFORE` trigger passes over, a change of a unique key that no foreign key names, and a child that names its parent by another key than the primary one.

## Shared locks

| option | |
|---|---|
| Move the snapshot after every wait | Misses the holder that had committed before the second asked, and costs a round trip at each wait |
| Lock as shared advisory locks do | Those pass deltas, and `FOR SHARE` must not |
| **Keep the lock and its check, and add a shared touch to the entry** | No new message or encoding. The checker had to learn that one sharer's mark is no change to another |

A row that is locked to be written, and then is not, is touched at commit. The reproduction suggested doing that in the upsert, but triggers pass over rows too, so the transaction does it for all.

## Children

Only the last was built. The others were rejected on paper.

| option | |
|---|---|
| Lock the parent's existence key, as under PostgreSQL's READ COMMITTED | A round trip for each checker with a parent |
| No lock: `FOR UPDATE` touches the existence key, and the child fails at commit | Every child that meets `FOR UPDATE` gets 40001, where PostgreSQL waits. A long `COPY` or the validation of a foreign key would never finish beside an application that locks parents |
| No lock: the child commits if its reads are unchanged, as a delta does | Equal to a serial order, but `FOR UPDATE` then misses a child whose `INSERT` had returned |
| **A key of its own, asked for beside the read, and checked at commit in any case** | Waits as PostgreSQL does where a round trip is being paid anyway, and falls back on one of the two options above where none is |

Three details each cost a wrong first guess:

- **The key sorts before the row.** Beside the row, `FOR UPDATE` would hold the row while it waited for a child, and the child's next statement often updates that row. PostgreSQL has no deadlock there.
  A reserved table sorts first in the row's bucket, and also keeps the marks out of every scan's range.
- **The table's id comes last in the key.** A forecast makes a key of parameters and a constant ending. With the id first, no checkout with a foreign key would have been checked early.
- **A checker forgets a mark differently.** It keeps one hash for each forgotten change, and a popular parent is marked all the time. So a slow child would have failed for its siblings. Marks of sharers now leave another hash, which counts only against exclusive access.

**A child that has had no answer** cannot tell whether a `FOR UPDATE` came before its statement or after. We tried three rules:

| rule | |
|---|---|
| Fail it, deferred keys and autocommit statements included | Beside one client that kept locking the parent, 191 of 1,167 children got 40001 in four seconds. One run, on a busy machine |
| Let it commit if its reads are unchanged | No 40001. But on a busy machine `FOR UPDATE` overtook the request in 3 of 6,756 cells of the matrix, and missed a child whose `INSERT` had returned |
| **Fail it only if its client was told before the commit, and then have the table's children wait for their answers for 10 s** | The rule holds, and the round trip is paid only where parents are being locked |

A staged load leaves no marks, since a million of them would push everything else out of the checkers' history. It changes its table's storage, so a transaction that has locked a parent validates the definitions of all the tables that it has read.

## Triggers

PostgreSQL locks a row `FOR UPDATE` before it fires a `BEFORE DELETE` trigger, or a `BEFORE UPDATE` trigger of a statement that names a unique column. At first, children passed here if the key then stayed as it was. So a soft delete that counted them missed one.
Such a statement now takes that lock with its rows. To take it just before each trigger would have been shorter, but costs a round trip for each row, and a wait there would fire the earlier rows' triggers again.

## What it costs

- Each child adds one key to its check and one change to its entry for each parent. In a transaction block that is not yet learned, it also sends one lock request to each checker with a parent.
- `FOR UPDATE` of a referenced table takes two keys for each row. That is a second round trip with `SKIP LOCKED`, and in a bucket that is divided between two checkers.
- A cascade that finds rows, and a change of a parent's unique key, each take a round trip for their locks.
- An update after a `FOR SHARE`, or `FOR UPDATE` after a child, now fails with 40001 if its transaction has read something that has changed since its snapshot.

## What is left

- `FOR KEY SHARE` still locks the whole row, so it holds up updates that PostgreSQL lets pass.
- A parent's `DELETE` does not wait for an open child. One of them fails with 40001, as before.
- Without an index on the foreign key, a parent's `DELETE` conflicts with any write of the children's table. Under PostgreSQL's READ COMMITTED only matching rows count now.
  At the default level that scan is all that tells of a child which has come and gone, so narrowing it would trade a 40001 for a missed commit.
- A check of a foreign key still counts after `ROLLBACK TO`, so a parent's removal can fail a transaction that has taken its child back.
