# A changed row was tested further than in PostgreSQL

## How it showed

Under PostgreSQL's READ COMMITTED, after a wait:

- A changed row failed a `NOT EXISTS` that it had passed, and passed an `IN` by another value than at first.
- `FOR KEY SHARE` returned a row as it was after the wait, though nobody had touched its key.
- A volatile function in `SET` was called once for a changed row. PostgreSQL calls it for the row as it was, and again.
- A `MERGE` updated a row that a rival had just inserted. PostgreSQL's fails with 23505.

## Cause

The statement looks again, and had the changed rows as they were found only for ordinary joins. A wait for a new key started it afresh.

## Fix

- PostgreSQL makes joins of a plain `NOT EXISTS` and of an `IN` that depends on no row. So a changed row keeps the verdict of the first, and must seek the same value in the second. Under an `OR`, and in other shapes, both are tested again, as there.
- A row of which only the key is locked stays as it was found, unless somebody has locked that key too. A statement that waits for an advisory lock still starts afresh, since it is [promised](../../docs/sql/advisory-locks.md) all that was done under that lock. PostgreSQL's keeps its old rows.
- The volatile values of a `SET` are first computed for the changed row as it was, and so is a `nextval` among a locking query's outputs.
- A `MERGE` locks the unique keys of its new rows as it locks its old rows, and so keeps to what it had found.

Two calls that PostgreSQL makes in vain are still not made: any for a row that is then left out, and those of other functions among a query's outputs. They would act on a row that is never returned in that form.
`tests/bugs/locks/a_volatile_function_is_called_for_a_row_that_is_then_left_out.py` is open.
A statement that looks again by itself still has the rows of its first look, and could make these calls. One that is run again whole does not, so that would mend only some shapes.
And it would repeat the effects of a function such as `SELECT send(id) … FOR UPDATE` for a row that a rival has taken, where today there are none. So it was left.
A later attempt made those calls for routines among the outputs. One of the test's two cases held, and `SELECT send(id) … FOR UPDATE` sent its one row twice after a wait.
PostgreSQL does that too, but a program that works here today would begin to repeat its effects. So it was undone. The call for a row that is left out was not attempted.

## Tests

In `tests/stories`: `locks/row_locks::a_changed_row_is_tested_again_only_as_far_as_in_postgresql`, `locks/row_locks::a_second_test_of_any_shape_goes_as_in_postgresql`
and `locks/advisory_locks::a_query_sees_what_was_done_under_the_advisory_lock_that_it_waited_for`.

## Attempts to break it

A second review tried 20 shapes of `MERGE`, `FOR KEY SHARE`, `IN` and `NOT EXISTS` beside rivals that moved, deleted and inserted rows. All that are not refused went as in PostgreSQL. Nine clients at two gateways lost no update.
The first version had a query with `FOR KEY SHARE` keep its old rows after a wait for an advisory lock too. That broke promise D29, and is undone.
The case that had asked for it contradicted the promise. It now waits for a row and still wants PostgreSQL's old value, and the last test above wants the new one after an advisory lock.

Another review tried that undoing with 18 statements and routines, behind a transaction's lock and a session's, at three levels. Each that waited only for the advisory lock saw all that was done under it.
Some that had waited for a row first did not, which is [a bug of its own](a-wait-for-a-row-hid-what-an-advisory-lock-guarded.md).

## Cost

Two `MERGE`s that insert one key now collide, as in PostgreSQL. `INSERT … ON CONFLICT` does not.
After a wait, such statements read their rows twice, and `FOR KEY SHARE` takes a round trip for each changed row.
