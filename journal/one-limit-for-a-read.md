# One time limit for a read

**Problem.** A read at a gateway that was cut off waited 2.8 s, where 2 s are promised.
**Decision.** Whatever is loaded on a statement's behalf shares that statement's limit, and only statements that change rows wait longer.
**Number.** In simulation the same read waited 7.8 s, and now gives up within 2 s.

The fault test's record showed a transaction that had waited for a row lock, while other clients changed the schema. Its snapshot
had therefore moved past a change, and its next statement, a plain read, first had to load the newer catalog. That load borrowed
a reader that was made for old inserts, which waits for storage as long as a commit does. The read ended only because the fault did.
The record itself was not kept, so this is the reading that fits its one line, confirmed by a test that gives the same wait.

Two relatives came to light. A look at the newest rights had 2 s of its own after its own snapshot (3.0 s in all), and
`SELECT … FOR UPDATE` counted as a write (7.8 s). `Transaction::delegate` now lends a statement's limit to its helper.

## Waiting for a replica that cannot help

The longer wait of writers had a second cost, which a seed of the simulator showed. Two replicas had let a snapshot expire and the
third was dead. The writer waited for the third, holding its locks, until the snapshot of the next in line had expired as well. That
queue never ended.

Giving up after 2 s was tried first, and only made the queue turn faster. Failing as soon as a majority says "too old" would stop
a backup whose snapshot survives at one slow replica. So a lookup now fails at once if every replica has either said "too old"
or answered nothing at all for 2 s.
