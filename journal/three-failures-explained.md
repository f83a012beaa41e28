# Three failures explained

With no fault at all, a row of 30 MB never committed, transfers that lock in order got 40P01, and inserts failed on a busy machine.
Now a long row travels in pieces, a wait that is out of order by our own doing gives way, and an old insert is checked against storage.
The row commits with no election where there were four, and 600 mixed transfers in the simulator meet no deadlock.

## A row of 30 MB

The insert failed after 15 s with "timed out waiting for a journal". The counters told why: five attempts had gone void, and the
journal had held four elections.

A [large entry](large-write-sets.md) is cut into pieces, but only between two changes, and a row was one change. So it became one Raft entry
of 30 MB. Copying, checksumming and sending that took the leader longer than the 200 ms that its followers wait for a heartbeat, and
the heartbeats were queued behind it. Each election lost the entry, and each retry caused the next. Routers had the same rule, and the same flaw.

| option | verdict |
|---|---|
| A low limit on a row | Honest, but PostgreSQL's users do store documents of that size. Not built |
| Longer timeouts while a large entry passes | Every failure detector on the way would need to be told, and would be blind meanwhile. Not built |
| Let journals and routers each cut inside a change | Two more kinds of partial state, in the code that must be most plainly right. Not built |
| The gateway writes the row as a `Put` and many `Extend`s of 128 KiB | **Kept.** Journals, routers and checkers are unchanged. Storage joins the pieces where it already folds a key's changes |

Storage still writes and reads a row whole, so a row may now be 64 MiB at most, and a longer one gets 54000. The simulator cuts rows
into pieces of as little as 4 bytes.

## Deadlocks between transfers that lock in order

The fault test's transfers take their two accounts by rising id, and three got 40P01. We suspected a stale wait-for path, as
[once before](a-checker-that-is-behind.md#deadlocks-that-were-not), and a fault. It was neither. The cycles were real, and we had made them.

**A delta takes its lock late.** `SET balance = balance + 1` takes no lock. Only if the commit finds others queueing for the row does it
queue too, for whichever row a checker objects to first. So:

1. T adds to accounts 0 and 1, commits, and is told to queue for 1. It gets its turn.
2. U has meanwhile locked 0, and now waits for 1.
3. T tries again, is told to queue for 0, and waits for U.

The same happens when a delta is followed by an ordinary lock. The record of that run does not hold the wait-for paths, so we cannot show
that those three were this cycle. But the workload mixes just these styles, and the simulator makes the cycle with no fault.

**One statement locks in the order of keys.** We found this relative by asking where else we choose the order. Keys begin with a hash, so
`WHERE id IN (0, 1) ORDER BY id FOR UPDATE` may take 1 first, against a rival that takes 0 and then 1.

| option | verdict |
|---|---|
| Deltas queue when they are made | One more message for each, to the hottest checker. Not built |
| A commit never waits while it holds a lock | A checkout that holds its seats would fail whenever somebody edits the event. Not built |
| Lock in the order of `ORDER BY` | A round trip for each row, and two statements with no `ORDER BY` could then deadlock, which today they cannot. Not built |
| Report 40001 in place of 40P01 | The transaction still fails, though most need not. Not built |
| The waiter that is out of order gives way, once it finds itself in its own wait-for path | **Kept.** It costs nothing until there is a cycle |

To give way is to give back the locks that the client's order would not have had held, and to go on waiting. Locks only save work, so that
is safe even on hearsay. Nobody else in the cycle can become a victim, since a victim must see the cycle twice over, and this waiter
never passes on a path that names itself. A statement then takes its rows again, and a commit of deltas goes through. A transaction that
has replaced a row which the rival also wants gets 40001: there, one of the two has to fail, whatever we do.

A cycle still costs its members a few hundred milliseconds before it is noticed.

## Inserts on an overloaded machine

An insert is not blind. It reads its key, to see that it is free, and its checker must confirm that the key has stayed so.

**"Snapshot too old"** comes from the checker. One that is kept off the processor for 250 ms loses its seat, and its successor reads only
the last second of the stream. Beside a bulk load, a checker also forgets within seconds. Under overload, just when both happen, every snapshot is old.

| option | verdict |
|---|---|
| A successor reads further back | It replays most when the machine can least afford it, and does nothing for the bulk load. Not built |
| Run the statement again | A `COPY` cannot be, nor can a transaction block. Not built |
| Read every key at the old snapshot and at a new one, and move there if they agree | **Kept.** Storage remembers for five minutes, and only a commit that was about to fail pays |

This is done for a transaction that has only inserted, and read rows by key, parents of foreign keys included. A lock or a range leaves
no value to compare, so other transactions still fail. If a row came and went at the key in between, the insert commits, as it does in PostgreSQL.
The simulator's oracle used to call that a lost update, and now allows just this case.

**"Timed out waiting for storage"** had two needless causes.

- The read of the key was held to a query's limit of 2 s, less whatever admission and the snapshot had taken. That limit is a promise about
  reads. A statement that writes now asks again for as long as a commit would wait, which makes about 7 s in all.
- A lookup was sent again to each replica every 100 ms, and every 10 ms to one that said it was behind. A `COPY` has 2,048 in flight, so
  it buried the replicas that it was waiting for. The pause now grows with the lookup's age: a silent range is asked 18 times in 2 s, and not 60.

What remains is not needless: storage that answers nothing for that long, and admission's refusals.
