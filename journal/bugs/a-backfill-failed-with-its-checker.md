# A backfill failed with its checker

## How it showed

A migration or a large transaction that had updated or deleted one row got 40001 at its commit if that row's checker had been killed, although it had no rival.

## Cause

An updated row is a lock, a checker keeps its locks only in memory, and a lost lock fails the commit. To compare the row at both ends is not enough:
a rival that only locked it, or wrote the same value, leaves no trace in storage. Both would have had the row, and both would commit.

## Fix

The gateways know what the checker has forgotten. Each thread counts its open transactions that have had a lock in a table, and keeps the epoch by which the last of them had ended.
The transaction claims its rows again, and then asks every thread. It commits only if all answer, and none has had another locker in those tables since its first snapshot.

A thread that has just started, or has seen a gateway leave, vouches for nothing earlier. A gateway that has left the topology is not asked, so five seconds later it commits no holder of a row's lock.
A lock that the client has asked for is never regained. Those of PostgreSQL's READ COMMITTED [came later](a-load-lost-its-tables-lock.md).

## Tests

- tests/bugs/schema/a_migration_with_a_backfill_outlasts_its_checkers.py
- tests/bugs/schema/ten_large_transactions_commit_while_checkers_are_killed_and_scaled.py
- `a_backfill_regains_its_locks_unless_another_has_had_one_in_its_table` and the three tests after it, in crates/sql/session/tests/migrations.rs
- Those of crates/commit/transaction/src/locks/lockers.rs

## Attempts to break it

A second review killed every checker under 18 open migrations, and had a rival lock a row of 16 of them: with `FOR UPDATE`, `FOR KEY SHARE`, `SKIP LOCKED`, a cursor, a routine, an update or an upsert that changed nothing,
or behind a savepoint that it rolled back. The rival was at either gateway, and committed before or after. All 16 failed with 40001, and the two without a rival committed. No gateway was killed.

## Cost

A transaction updates two small maps for each table in which it locks rows. After one that ends without a write, its thread asks for a snapshot, at most ten times a second.
Gateways have a new question, `Lockers`. No ordinary commit takes a further round trip.
