# A load lost its table's lock

## How it showed

With PostgreSQL's READ COMMITTED, a load of 50 MB got 40001 at its commit if its checkers had been killed, although it had no rival.

## Cause

There a write holds a lock on its table, and only [locks on rows](a-backfill-failed-with-its-checker.md) were regained.
Each further statement, and each spill, also had the checkers confirm the earlier ones, which new checkers cannot do.

## Fix

A table's lock is counted and regained as those on its rows are. Writers share it, so they count only against those who keep writers out, and those against them.

A large transaction, or a change of schema, goes on when the checkers have forgotten its earlier statements. Storage vouches for them at its commit, or before a spill that cannot wait.

## Tests

- `a_load_at_read_committed_outlasts_its_checkers.py` and `loads_at_read_committed_outlast_their_checkers_together.py`, in `tests/bugs/schema`
- `a_load_at_read_committed_regains_its_table_unless_another_has_locked_that` and the test after it, in `crates/sql/session/tests/migrations.rs`

## Attempts to break it

A second review killed the checkers before and after a rival's deed, in 78 pairs. The first transaction was a load, a `TRUNCATE` and load, a new check, a unique index, or a parent's deletion.
The rival locked the table in three modes, emptied it, changed a type, added a check, wrote a conflicting row or deleted a parent. None committed past a rival that it conflicted with.

That review also checked the changed test in `crates/sql/session/tests/loads.rs`, `one_at_read_committed_outlives_their_failure_unless_it_is_small_or_has_asked_for_a_lock`.
It had expected 40001 for two loads without a rival, which was this bug. It has the same eight cases, each with one exact answer, so it is as strict. It now also counts the rows afterwards.

## Cost

Each write in such a database updates its thread's count of lockers. A transaction of between 256 KB and 32 MiB that has lost its checkers hears of it only at its commit.
