# A delta passed another although its transaction had learned of that one

Found by two testers of 0.5.0, models. 0.4.1 has both forms. We found the further ones by listing what a transaction can learn without a tracked read.

## How it showed

Two transactions each bumped one counter, in order to take turns, and both committed (S2).

| one of them had | and the other had |
|---|---|
| Caught 23P01, and joined a waiting list | Cancelled the booking, and found nobody waiting |
| Skipped a locked cart, found no other, and made a second | Locked that cart |
| Caught the error of `NOWAIT`, or failed to get an advisory lock | Held that lock |

## Cause

A commit that is refused at a gap of an exclusion constraint judges the entry itself. It counted undone bookings only at `SERIALIZABLE`, and not where reads are validated for a delta's sake.
And another's lock is in no read set. A search's candidates may change freely, even one that it has skipped.

## Fix

The gap now asks the commit's own rule, `Validation`, whether reads count.

For locks, `state/held_by_others.rs` has the rule. Either transaction may commit first, and the holder cannot know that it was skipped. So whoever finds a row locked counts its counters as read, and its commit touches a further key for each.
A holder with a delta looks at that key when its snapshot moves past that commit, in the round trip that it makes anyway.
To force that move, the searcher commits its counter's whole row. We first only locked its delta, but checkers remember that as any other delta. The stories had passed for another reason, since their holder scanned the carts.

| other options, none built | why not |
|---|---|
| Lock the counters before any such search | The holder may have used a plain `FOR UPDATE`, and so hold no counter. Its commit would wait for the searcher, and then pass |
| Lock the counters before any lock at all | Ends deltas for most transactions that update a counter first |
| Have the searcher wait for the holder, or fail while the row is held | The holder may have nothing to do with the counter. An idle worker would fail whenever any job was running |
| Count every skip, even if the search then finds enough | Workers that bump one counter before they take a job would all conflict. `SKIP LOCKED` promises no particular row |

## Cost and what is left

A transaction that updates a counter and then finds a row locked gets 40001 if another transaction changes that counter meanwhile. One with a delta and a lock or another write gets it if such a transaction commits first.
That is needless if it had taken its locks before its delta. Until the cluster has version 11, only the first of the two rules is in force.

## Variants that were found afterwards

The tester of this fix, a model, found the first three, and a developer the others by listing how a wait can end.

| variant | fix |
|---|---|
| The holder had only a child's hint | Any other write counts as possibly holding a key |
| The update and the search, or the try for an advisory lock, are in one statement | The executor repeats the refusal once it has made its writes |
| A session's advisory lock is refused, or a timeout, a cancel or a deadlock ends a wait | Every request for a lock notes that it waits. A rollback to a savepoint, which is the only way on, takes an unfinished wait for a refusal |
| The holder has given its lock back, by an unlock or a rollback | Whoever has asked for a lock or has rolled back looks at the turns |
| The other has rolled its own delta back | Its commit touches the row all the same. The first version did so for a real lock too, which failed whoever gave up one seat because the next was taken |

A statement that *fails* at a lock before it has written its own update still tells the transaction nothing. It has no effect, so it is no other than one that was cancelled. The same goes for an ordinary update that is rolled back.

## Tests

`tests/stories/isolation/turns_at_counters.story`, and six mutants.
