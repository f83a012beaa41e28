# Locks that went unnoticed

**Problem.** Locks began as hints, which any code could drop, since every write is checked at commit. Then clients were promised that they last.
**Decision.** Keep the one mechanism, and go through every place that drops a lock or leaves one out. A lock on a row also guards its table.
**The number.** With no fault at all, a rival got past a held lock in four ways, and tens of thousands of simulator seeds had shown none of them.

## What was found

Each was found by reading, shown through psycopg on a running cluster, and has a story in `crates/sql/session/tests`.

| what the holder did | what went wrong | now |
|---|---|---|
| `FOR UPDATE` or `FOR SHARE`, while another ran `TRUNCATE` or rewrote the table | The rows moved to new keys and were changed there. The holder committed, writes to other tables included | It fails with 40001, as a writer of the table does |
| `FOR SHARE`, a savepoint, an update of the row, `ROLLBACK TO` | The lock was exclusive by then and had no write, so it was given back whole | It stays, exclusive |
| A contested plain read, then `FOR UPDATE SKIP LOCKED` of that row | The read's intention lock lapsed after 250 ms, and took the other with it | Picking a row makes its lock an ordinary one |
| Locked 16,384 rows, then took an advisory lock | It was granted without being asked for. So were locks on tables and names | Only users' rows count against the limit |

A fifth is suspected from the code, and closed: an intention lock could upgrade a shared one, and then lapse. We did not manage to show it on a cluster.

The simulator missed them because its oracle asks whether a *write* passed a lock on the *same key*. The first way changes the key, and in the
others the transaction itself forgets the lock, and is then rightly not held to it. It now has a story that only locks under a table's guard.

## The options for a change of the table

| | |
|---|---|
| Have the change wait for lockers | This is PostgreSQL's way, and ours under [its READ COMMITTED](../docs/read-committed.md). It costs every locker a round trip for the table's lock |
| Fail lockers only if the table gets new storage | A second kind of guard, to spare a locker the 40001 that every writer gets |
| **Fail lockers as writers are failed** | One line in the executor. A transaction with no writes looks in its gateway's log of changes, and asks nobody |

## The opposite: a lock that lasts too long

A gateway behind a link that was cut one way went on renewing its locks. One of its loads held a lane and kept trying to commit, so every large commit
in the cluster waited. A gateway that has heard nothing for as long as a commit would wait now stops renewing. One second was the other choice, and
would have cost clients their locks at every slow election.

## A move is not a fault

Placement moves keys between checkers for load, and that took their locks away. An idle transaction then failed twice over: its locks were gone, and the new checker knew only the last second,
so it could not confirm what had been written before. Only the last option of each group was built.

| for the locks | |
|---|---|
| Holders claim them again at the new checker | A waiter or a `SKIP LOCKED` gets there first, unless the checker waits for a fixed time |
| Copy them while the new checker prepares | Misses those that are granted in the last moments |
| **The old checker sends its queues when it sees the new generation** | The new one waits for that message, and only if the old one is known to be well, so a failover is no longer |

| for the history | |
|---|---|
| Compare the rows in storage | A lock leaves no value to compare |
| Send the history along | It is longest just where a move is for load, and traces of keys cannot be divided by range |
| **The gateway has long holders confirmed twice a second** | It asks what a next statement would have asked. It also serves when a checker fails or forgets |

A checker used to grant a lock on any key, its own or not. Now it answers that the key has moved, and tells those who wait so at once. They used to find out by a timeout of 100 ms.

## A lock that was free, and refused

`pg_try_advisory_lock` said no to a third of its calls on a busy machine, for keys that nobody had ever used. A gateway sees a commit in the cut, half a round trip before the checker sees it in the stream and frees
its locks. The session met the lock of its own internal commit, and `NOWAIT` could meet that of any holder who had just committed. Now a claim that will not wait is refused only after its checker has caught up
with a fresh snapshot. That costs three more round trips, and only where the first answer is no.

## What is left

This was not enough. Locks and hints have since been [told apart](../docs/isolation.md#the-rules-of-locks).

A lock that is given back early, in the one round trip of a transfer, may stay at the new checker until its transaction ends.
