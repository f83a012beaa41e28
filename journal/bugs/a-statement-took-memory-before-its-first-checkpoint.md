# A statement took memory before its first checkpoint

## How it showed

3,000 to 6,500 sessions each sent a few small statements at once: `DECLARE`, `EXPLAIN`, `PREPARE`, `CREATE TABLE` or `COPY`. For a fraction of a second, a gateway of 256 MB took 262 to 380 MB.

## Cause

A statement began its transaction and waited for a snapshot before it came to any checkpoint. So a full gateway refused it only after that wait, and thousands waited together.

## Fix

While memory is short, a statement meets its first checkpoint before it waits. So does the Parse of a query. The statements by which a session lets go are left out.
The same bursts now peak at between 239 and 250 MB.

The pages of a scan arrive between its turns, where nothing can refuse them. Twelve scans of wide rows took such a gateway to 879 MB, and to 853 MB after this fix.
That has [its own page](a-wave-was-bounded-in-rows-only.md).

## Tests

In `tests/bugs/limits`: `a_burst_of_small_statements_stays_within_the_gateways_memory.py`.

## Attempts to break it

We ran twelve writers beside crowds that came and went. No refused transaction left a row, and none of the 5,800 of another role was refused.

A second review filled a gateway with one role's cursors. That role's `COMMIT`, `ROLLBACK`, `ROLLBACK TO`, `RELEASE` and `DISCARD ALL` worked, and the rows that stayed were those that the answers said.
Small sessions of another role and of the superuser were refused nothing. `pg_advisory_unlock` is a query, and is refused as on 4f9b8974. What is new is the cost below, also for a superuser's session that is large itself.

## Cost

A session that is being refused its queries is now also refused any other statement that frees nothing, even one too short to have had a checkpoint.
