# The REVOKE waits

**The problem.** Each later statement of an ordinary role's transaction asked the sequencer whether a right had been revoked. A checkout took 6.8 round trips in place of 4.4, with its seats locked.
Every figure had been of the first superuser, who cannot lose a right, so none showed it.
**The decision.** A write goes by what its gateway has heard, under a lease that is counted in epochs. The commit's deadline enforces the lease, and a `REVOKE` waits for every gateway or for the lease's end.
**The number.** An ordinary role's checkout takes 4.3 round trips. The common path has no further message and no further key.

Since then, [a write waits for its rights too](bugs/a-count-told-a-revoked-value.md), because its count told of rows. Later, [every statement came to ask first](bugs/the-time-of-a-refusal-told-a-revoked-value.md), and only the wait of the `REVOKE` is left. The figures below are from before both.

## What has to hold

A `REVOKE` that has returned stops the next statement at every gateway that could be reached. At one that was paused or cut off, no further row is shown and no write commits. No clock decides either.

A paused gateway cannot know that it was paused. So before it shows a row it needs one exchange that began after the statement arrived, and no design avoids that.
The exchange can run beside the statement's own reads, though. A write that shows no row needs nothing until it commits.

## How a stale write is kept from committing

Only the last was built. The others were rejected on paper.

| option | the common path pays | the rare one pays | why not |
|---|---|---|---|
| Ask once, at `COMMIT` | A round trip | Nothing | A checkout would take about 5.4 |
| A guard key that every commit reads and every `REVOKE` writes | One more key at a checker, on a slot that all share | It queues behind every commit in flight | Any `REVOKE` would stall or fail all roles' commits. A refresh would have to be kept from passing it unseen |
| Start a generation when a gateway is silent | Nothing | Every attempt in flight goes void | One frozen gateway would make each `REVOKE` of a migration disturb the sale |
| A lease by the gateway's clock | Nothing | The lease | A clock would decide |
| **A lease in epochs** | A comparison | Half a second, if a gateway is silent | |

The verdict rule already voids an entry that is ordered after its deadline. So a gateway whose stream has shown no change of schema up to epoch *K* gives such a commit a deadline of *K* + 500 at most.
A `REVOKE` at a later epoch *E* returns once every thread has answered, or the cluster has reached *E* + 500. Whatever a silent gateway appends after that is void.
A large commit, or one that has gone void, needs more time than that, and asks first.

## A write that came before the REVOKE

In PostgreSQL it commits, and it did here. But at `COMMIT` a gateway sees only that a right is gone, and not whether the write arrived before the `REVOKE` returned.
So a thread asks for a snapshot whenever it hears of a change of schema. If that is within the lease of the change, its author was still waiting, and all earlier statements stand.
Only otherwise are the catalogs compared. The transaction then fails with 42501 if its role lost a privilege on a table that it used, with 40001 if anybody lost any other right, and not at all if nobody did.

## Counted from outside

Latency over a round trip of 40 ms, with every role on a host of its own. The first row is from an earlier day, at 20 ms.

| an ordinary role | read | refusal | checkout | lone `UPDATE` | hold of a contested row |
|---|--:|--:|--:|--:|--:|
| e0bd83f0 | 2.0 | 1.1 | 6.8 | 3.3 | 3.2 |
| c2490a6c | 2.1 | 1.2 | 4.3 | 3.4 | 3.2 |
| e0bd83f0, on a crowded machine | 2.1 | 1.1 | 7.2 | 3.5 | 3.3 |
| 069d2e43, there, three runs | 2.0 | 1.1 | 4.3 to 4.4 | 3.5 to 3.6 | 3.3 |
| A later build, barely optimized, there | 2.0 | 1.1 | 4.4 | 3.7 | 3.3 |

With the target's contention and a round trip of 7 ms, on 32 cores, an ordinary role's writes had p99s of 88, 93 and 89 ms at eb19ae50, and its reads 34, 36 and 35. Each run took 15 s.
At e0bd83f0, on 26 cores of another machine, the writes had 162 and 171. Many other changes lie between the two.

## What is left to pay

- A later query that needs no storage, because its rows are cached or are its own, still waits one round trip. So does a write that fails, raises a notice or changes a setting, since each may quote a row.
- `COPY`, `EXECUTE`, `NOTIFY` and changes of schema ask first, as before.
- If the gateway of a `REVOKE` dies after the commit, `pg_xact_status` may say `committed` before the lease has run out. Rows are safe even then.

## What failed

- Two new tests failed at first, and we blamed a lock that their set-up had not taken. They went to the main branch unverified, and failed there for twenty minutes.
  They had found a real gap: a simple query with literals loads the catalog to read them, and that still asked. The count above uses prepared statements, and could not show it.
- In the first 660 seeds of the scenario `rights`, no write ever overlooked a `REVOKE`. The guest still needed a lock, which a gateway that is cut off cannot get. It now takes the lock beforehand.
  That was not enough, and five mutants outlived about a hundred seeds each: the storm seldom cuts off one gateway for long while a `REVOKE` can commit. The scenario now does that on purpose, and aims its `REVOKE`s at gateways that are behind.
  All six mutants then fell within 200 seeds. A seventh, which lifts the limit on the deadline, survived the two seeds that we tried it on. A usual deadline is far inside the lease anyway, so a unit test guards that rule.
- A second review found that [a write could copy a row for the next statement to show](bugs/a-copy-showed-a-revoked-row.md).
- A test of the benchmark failed with 42501 once fans had an ordinary role. Its trigger deletes orders, which that role may not do.
