# A head start

**The problem.** A checkout that is one call of a function has all of its keys in its first message, yet waited in turn for its snapshot, for each row, and for its check. A pipeline knew only its first statement's parameters.
**The decision.** A learned first statement sends its lock request, its check and all of its lookups beside the request for the snapshot, and begins when they are answered.
**The number.** A call takes 4.7 round trips in place of 6.9, which is what a lone `UPDATE` of one row takes.

## What was in the way

| obstacle | cure |
|---|---|
| A routine got no tentative snapshot, since what it does with stale rows might leave its transaction | It still gets none. The gateway learns which rows it locks first, and asks for those itself. The routine begins at the fresh snapshot |
| Forecasts were not acted on while the snapshot was tentative | They are, if the check covers more than the first lock does. Otherwise the statement takes the older path, which is better at a contested row |
| A grant for a delta does not say that its row is unchanged, and a hot counter never is | The row is kept as a *counted row*, which serves only for the columns that the grant covers |
| A routine's statements showed the forecast nothing | They count as the client's do, so a key that comes from a row or a sequence is foreseen from there on |
| A pipeline's later parameters were still in the socket's buffer | The gateway shows the session the Binds that have arrived. They only feed forecasts |

## Counted rows

The row is of the tentative epoch *T*, and the snapshot is *F*. The grant says that nothing but others' deltas to unread columns has happened to it since *T*, and that each counter has room for the foreseen amount.
Four things could go wrong, and each has a test and a mutant.

- **The statement reads the counter after all.** That read does not get the counted row, and goes to storage.
- **It replaces the row.** An `UPDATE` reads few columns, but writes all cells back, so it would undo the deltas after *T*. Its lock says only that nothing changed after *F*. So a lock or a write of a counted row runs the statement again.
  This was found by reading, after the first design had looked finished.
- **A `CHECK` refuses it,** although there has been a restock since *T*. A refusal without a lock asks only whether the row has changed since *F*, by reading all of it. So a write that reads more of a counted row than it has been given runs again. The two changes were made side by side, and each was right alone.
- **Its delta says "I saw 960 at *F*".** The checker works out the present value from that, and would oversell. So the delta is dated *T* if its value is the counted row's. To go by the value, and not by which lookup gave it, is right even if a scan has read the same row at *F*.

## Options that were not built

| option | why not |
|---|---|
| Run the whole routine at *T*, and confirm at its end | It could loop for ever on a stale row, or run a body that has been replaced. A pipeline would have to stay tentative across statements |
| Take no lock where the early grant is exclusive | A rival would no longer wait for a long routine, once the grant had run out |
| Add reads that nothing validates to the check | Their writers would wait for a mere reader. They are fetched in the second round trip, all together |

## Measured

An ordinary role's latency over a round trip of 40 ms, with each role in network namespaces of its own. One run each of builds with little optimization, on a busy machine. Commits still waited for a kept cut.

| | read | refusal | checkout | one call | lone update | hold of a contested row |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2.1 | 1.2 | 5.7 | 6.9 | 4.7 | 3.6 |
| After | 2.1 | 1.2 | 5.6 | **4.7** | 4.6 | 3.4 |

Without the kept cut, one run on eight quiet cores gave 2.0, 1.1, 4.4, 3.4, 3.2 and 3.2. The same build on overloaded cores gave 2.4, 1.7, 7.6, 4.9, 5.1 and 6.7.

## Locks that a client holds across statements

The goal for an ORM's checkout, which locks a row and then sends six statements, was 1.5 times PostgreSQL's rate. **It is missed.** These are single runs over a round trip of 3 ms, of builds with little optimization, beside an optimized PostgreSQL, so they are low and rough.
The second build also has other changes, and lacks the two corrections below.

| times PostgreSQL's rate, with 48 and 480 clients | an ORM's checkout | a pipeline on four hot rows |
|---|--:|--:|
| A pass for plain tables only | 0.40, 0.62 | 0.29, 0.45 |
| A pass for sequences too, and head starts | 0.50, 0.81 | 0.26, 0.17 |

The pipeline's loss led to those corrections, and has not been measured since. A trace of the ORM's checkout shows one wait for each of a query, an insert and two draws, and then one for the check, which cannot begin before the last id is known.
A pipeline's ids are still drawn one statement at a time, and a routine's second lock still waits for its first.

## What went wrong

A statement that had waited for its row was still tentative, and so took a head start when it ran again. A buyer who had lost a seat then waited a round trip for checks that were of no use. A trace of a contested pipeline showed it.
Only a statement that has read nothing gets one now. The same trace showed a check that had been refused in the queue, and was not made again until `COMMIT`. It is now made beside the rerun's lookups.

## What it costs

A head start that is refused wastes its lookups and its checks, and gives its intents back at once, since the holder of its row may want them. A statement that is refused more than one time in five gets none until that changes.
