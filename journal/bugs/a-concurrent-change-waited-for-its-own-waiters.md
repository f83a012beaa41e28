# A concurrent change waited for the writers that waited for it

Found by the generator of scenes, in 6 of 8,000 seeds on 0.5.0.

## How it showed

Under PostgreSQL's READ COMMITTED, `CREATE INDEX CONCURRENTLY` or `DROP INDEX CONCURRENTLY` never ended beside writers whose statements copy the table, and those writers hung too. Seeds 5245 and 100850 showed it.

## Cause

This comes from reading, and has not been confirmed. The change first waits for open writers by asking their gateways, which no search for deadlocks sees. So it must hold nothing meanwhile, and it tested that by counting its locks.
A statement that is run again has no locks, but keeps its grants. A writer that is about to copy the table then waits for such a grant.

## Fix

The change goes straight to the lock's queue if it has any grant. It costs nothing otherwise.

## That was not enough

Scene 79 hung so in the full suite, after it had passed on the commits in between. Printing the waits showed the change polling for a writer that waited for the table's lock, in order to copy it. The change had been run again, and knew of no grant. Who held that lock was not printed. It probably was the change, by a place that it had kept in the queue.

A writer that waits for anything but a row is now not waited for by polling. The change then goes to the lock's queue, where deadlocks are found.

## Test

Scene 79, in the short run of the generator. Its timing changes with other commits, so it is no lasting test. Stories that made the table's lock pass through a rerun, with a child's writer or a copying writer behind it, did not hang on the old code.
