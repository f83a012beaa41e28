# A queue of changes of schema never finished

## How it showed

Ten sessions ran the same script of `CREATE TABLE`s, and none ever committed (`simulator -s loads 930000195`, on 62b5ee5). The errors that reached
them were mostly "snapshot too old", after seconds of waiting.

## Cause

Changes queued on the very keys of the names that their commits write. In that run a turn lapsed sooner than the script could end. The next in line
then had the key, so the finished change was refused, and went to the back. The same then happened to the next.

## Fix

Changes queue on a key beside the name, which no commit writes (`turn_key` in `ddl/difference.rs`). So the first to finish commits, with its turn or
without. `LOCK TABLE` takes the turn and also locks the name itself, which holds up even a change whose turn has lapsed.

## Tests

- `a_change_that_has_lost_its_turn_is_not_held_up_by_the_next_in_line`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

The author saw the seed fail with the old key and pass with the new.
A second review ran one script in eight sessions, with and without killing every checker: all committed, after one 40001 in all.
Of four pairs of conflicting changes whose turns were lost in that way, only one of each pair committed. A change that had lost its turn waited for a later `LOCK TABLE`
in the weakest mode, and got 40001 beside the strongest.

## Cost

A change that has waited for a rival, and whose snapshot cannot move, gets its 40001 at `COMMIT` and no longer at the statement.
`LOCK TABLE` in the weakest and the strongest mode asks a checker once more.
