# Long work failed without a rival

## How it showed

A large transaction or a migration got "snapshot too old" if a checker's seat had moved, or if some other table had been truncated a few hundred times.

## Cause

The commit asked the checkers about all the time since its snapshot, and a new checker knows one second. A checker with too many floors also gave up the past of every table.

## Fix

Where checkers have forgotten, such a commit compares the rows that it depends on at its snapshot and at a new one (`state/vouching.rs`). That does
not show that nothing happened, but that the transaction would have done the same later. It is never used for a lock, a name or an online batch,
which depend on more than rows. A checker merges its floors by table.

## Tests

- `a_copied_table_outlasts_the_checkers_unless_it_is_written`, in crates/sql/session/tests/loads.rs
- `a_migration_outlasts_its_checkers_unless_it_has_a_rival`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/a_large_transaction_outlasts_a_move_of_the_checkers_seats.py
- tests/bugs/schema/churn_of_other_tables_does_not_make_a_transaction_too_old.py
- `the_floors_of_many_tables_leave_an_idle_one_its_past`, in crates/commit/checker/src/history.rs
- `a_migration_of_any_kind_outlasts_its_checkers` and the two tests after it, in crates/sql/session/tests/migrations.rs

## Attempts to break it

A second engineer, who did not write the fix, killed the checkers before and after each of 14 rivals: new children, deleted parents, duplicates,
overdrafts and changes of schema. No wrong commit got through. But without any rival, a migration still failed if it made, dropped or granted anything,
since a role's rights counted as a change of the role, and also if it had sent a notification or asked for its id. These now commit.
One that had updated or deleted a row still got 40001 if that row's checker was killed, which is [a bug of its own](a-backfill-failed-with-its-checker.md).

## Cost

After such a move, the commit reads a copied table twice more. A checker keeps up to 65,536 further floors.
