# A grant is a refresh: one mechanism for the first statement and for the check

**Problem.** A checkout waited for its snapshot before it read, and for its check after `COMMIT`. Both waits were also inside its hold of a contested row.
**Decision.** Send checks early, and let a grant prove both that the commit may go ahead and that a read at an older epoch is still right.
**The number.** A refusal takes 1.2 round trips in place of 2.2, a checkout 4.5 in place of 6.9, and a contested row is held for 3.3 in place of 4.6.

## What was proposed

Three mechanisms: checks sent ahead from a learned shape; a new kind of answer by which the checker *vouches* for a first statement, under five
conditions; and a *conditional hand-over*, by which the holder of a row passes its uncommitted result to those in the queue. The second and third each needed
a proof of their own, and new state in the checker.

## What we built

A grant already says what vouching would: these keys do not change from this snapshot to this deadline, within this generation. The checker enforces that against
its history, against pending intents and against all later checks, and the simulator has long held it to that. So:

1. A first statement that writes or locks starts at the newest epoch that the gateway knows. Its claim carries a check of the same keys.
2. The fresh snapshot, the rows and the grant come back together. If the snapshot lies within the grant's span and generation, the transaction moves to it.
   From then on it cannot be told from one that began there.
3. Anything else that the statement wants first waits for the fresh snapshot. If it has read something unproven, it runs again. The client has seen nothing.

If the transaction then commits no more than those keys, as a lone `UPDATE` or a `SELECT … FOR UPDATE` and its `UPDATE` do, **the same grant is its check**. That takes a
round trip out of the hold of a contested row without any learning, which is what the conditional hand-over was for. So that was not built at first. [It was later](hand-over-by-preview.md).

For longer transactions the gateway learns, for each statement, which keys follow from its parameters and its first row. Once a guess has been right four times, it checks
them all beside the reads. A counter's amount is not yet known then, so the check asks for an *allowance* that is wide enough for every amount seen so far. At `COMMIT`, a grant
is used only if it covers the real footprint. What is learned is shared by all of a gateway's threads. Counted from outside, the sixth checkout that a gateway ever sees is a fast one.

| | round trips |
|---|--:|
| the very first checkout of a connection, in which the driver also prepares six statements | 12.8 |
| the next four, with nothing learned | 7.6 to 7.7 |
| the sixth | 4.7 |

## What went wrong

- **A stale snapshot** (simulator seeds 3935 and 11585, two of 20,000; the first 1,500 had passed). The checker's news that a row had changed was on its way while the fresh snapshot
  arrived. The transaction moved forward to that, then took the old news, and "refreshed" *back* to it. Before tentative snapshots, nothing could move a snapshot while a
  claim was open. Such news is now asked for again, and a refresh asserts its direction. It was on the main branch for a quarter of an hour.
- **Effects.** `setval` or `pg_terminate_backend` in a first statement ran under rights that might be stale, and running the statement again undoes neither. They now wait for the fresh snapshot. A review found this by reading.
- **Intents that outlived their use.** A check that had queued got its deadline extended by its snapshot's age, with no bound. A dead gateway would have closed the row for as long as it had waited for it.
- **Early checks in a crowd.** At a checker that is behind, they ran out before they could be used, and only added to its work. None is sent there now.
- **A guess that has lost trust comes back slowly,** since one transaction in sixteen is learned from. After an overload on a busy machine we counted 6.5 for a checkout. A lost guess is now
  tried again at once for a dozen transactions. If the overload outlasts those, it takes about eighty more.

## Doubts

The forecast is speculation, and helps only applications whose keys follow from their parameters. Pipelines and stored functions know their statements in advance and
should need no guess, but get the same treatment as everything else. An intent that is never used can fail another's `NOWAIT` until it is given back.
