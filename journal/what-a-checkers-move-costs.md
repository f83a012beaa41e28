# What a checker's move costs

**The problem.** On 36 real machines, three quarters of the `COMMIT`s that took over 50 ms fell in 15 of 70 seconds, on all gateways at once.
**The decision.** A checker that loses keys sends their locks, and sums up their history only in its next turn.
**The number.** Its heir had waited 36 to 45 ms for the locks, apparently for the summary. The move was not timed again after the change.

## How we knew

We had expected a starved gateway, or a journal's pause. But in those seconds only the wait for checks rose, from 0.2 ms to between 1.3 and 6.7. From 400 to 1,400 attempts went void, and as many were refused.
So each was a new generation, as placement moved partitions off a starved host.

In the simulator such a move cost 12 ms, and no commit took over 55. Its processors are free. So we timed real processes at 2,500 commits a second, and stopped one checker's machine for 3 ms in every 9 until its partition moved.

| ms after the new generation, in three moves | the old checker's turn has made the summary | the heir has the locks | the heir has read the summary |
|---|---|---|---|
| Both in one turn | 14, 20, 20 | 36, 36, 45 | 44, 48, 59 |

The summary had 20,000 to 22,500 keys. Messages leave only at the end of a turn, after all are encoded.

## What is left

The heir still spends 8 to 14 ms on decoding the summary. A transaction whose snapshot is over a second old may be told "too old" until then, and asks storage.
A commit whose locks have moved is granted under another lease id, and so needs two more round trips.
