# What the shortcuts earn

**The problem.** Groups, head starts and ids that are drawn ahead had nine bugs between them, and in each a client could tell that the shortcut had been taken.
**The decision.** Groups and head starts stay, each with its rule in one place. Drawing ahead for later statements is taken out, and kept as [a patch](patches/ids-drawn-ahead.patch).
**The numbers.** Groups gain 2.3 to 9 times, head starts a fifth, and drawing ahead gained 12 to 15%.

## Measured

These are orders a second in the simulator, with six gateway threads, a round trip of 3.2 ms, and no cost for processors. It is deterministic, so each cell is one run. The runs took 6 s with one client (4 s for `serial`), 1.5 s with 48 for `call`, `keyed` and `serial`, and 2 s otherwise. Each includes its cold start.
`JOBS=call:48:1500 cargo test -p session --test sql spellings::measure -- --ignored --nocapture` makes one, and `ALONE=1` turns groups off. The other shortcuts were turned off by a line of code each.

| shortcut | spelling, clients | without it | 0.5.0 | now |
|---|---|--:|--:|--:|
| Head starts | `call`, 1 | 58 | 71 | 71 |
| | `call`, 48 | 2,502 | 2,999 | 3,009 |
| | `keyed`, a pipeline, 1 | 58 | 72 | 72 |
| | `keyed`, 48 | 2,594 | 3,037 | 2,989 |
| Groups | `pipeline`, 48 | 263 | 690 | 690 |
| | `pipeline`, 240 | 229 | 2,019 | 1,853 |
| | `ordered`, 48 | 186 | 420 | 420 |
| | `ordered`, 240 | 207 | 1,561 | 1,471 |
| Ids drawn ahead | `serial`, 1 | 34 | 39 | 34 |
| | `serial`, 48 | 1,410 | 1,573 | 1,422 |

A head start saves one round trip of five and a half. The runs with 240 clients have lost 6 to 8%, which has not been traced.

The step-by-step checkout of the benchmark takes none of the three. It only hashes its role and path once for each statement.

## Head starts

A head start sends three things on a guess: lookups, a check, and for a call its first lock. Nobody can notice a lookup. An early check already gives way to whoever will not wait, and lapses within a fifth of a second. The lock was a real one.

| option for the lock | verdict |
|---|---|
| Send none | Measured. The call then gains nothing from its head start: 57 a second, against 58 without one and 71 with the lock |
| Send it as a hint | Not built. To make a lock of a hint takes a round trip, so the same |
| Give it back when the routine does anything else | Not built. For one round trip it would still make others skip the row, and each way of doing something else would have to remember it |
| Run the routine before its snapshot, up to its first lock, so that nothing is guessed | Not built. It would run a body that may have been replaced or revoked |
| Go on without the lock's answer, since the early grant is exclusive | Not built. The grant runs out by the epochs, and the gateway cannot know when |
| **The checker recalls it for whoever wants the row** | Built. The gateway gives it back, or says that the routine has asked for it by now. Nobody is refused before that answer |

The guess is kept outside the transaction's queue entries, so no other code can show it or rely on it. The checker already put off its refusals for a lock that had been handed over, and the recall uses that.
It costs nothing unless somebody wants the row, and then two messages. It needs cluster version 11, and until then a call takes the extra round trip.

What is learned is named by the role, the database and the settings that plans depend on. That goes for the statements inside a routine too, since two tenants may call one function with different paths.

## Groups

| rule | its place |
|---|---|
| A follower sees a state that the database has had | The first follower makes the group's transaction serializable. To validate reads only at the commit would have missed searches and untracked reads, which that level records |
| Only a first statement follows | A flag that the end of any statement clears. Before, "first" meant that two lists were empty, and a third had been added |
| A member is answered only once its locks are free | Members hear of a failure only from the drop of the baton, which releases first |
| Whatever fails in a group can be run again | All statements are looked at before the first runs |

A group whose members read a row that others keep changing now fails, and its members run again alone. Such a load falls back to about the rate without groups.

Reading for variants found three more. A Bind that failed in a follower's pipeline took the earlier statements' answers with it, so those statements now run again alone first. Numbers that a group had drawn and not used were never given back.
And [a follower could get a number](a-writer-until-its-outcome.md#wrong-guesses) from before its table had a writer.

## Ids that are drawn ahead

The two reproductions needed only a look at the privilege and a line in `pg_locks`, about ten lines. But a number is a thing that others can see. If the first insert fails, the second never runs, and another client finds a gap that PostgreSQL would not have.
If the first is slow, another client sees `last_value` move, and gets a later number than an insert that has not begun. No repair hides that, so it is gone, and so is passing unused numbers on to the next statement.

A statement still takes a batch for its own rows. It has checked its privilege and is listed by then.
