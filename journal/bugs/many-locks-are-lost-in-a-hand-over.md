# Very many locks were lost in a hand-over

## How it showed

On a busy machine, `scale` took away the locks of a transaction that held 262,144, with no fault.

## Cause

To send or to adopt so many kept a checker silent for long enough to lose its seat.

## Fix

A checker asks the sequencer for grace in proportion to the locks of those who hold thousands, as it does for a huge attempt. The topology passes that grace on to the checkers that gain keys.

## Tests

`a_checker_with_very_many_locks_asks_for_grace` among the stories of the checker, and `a_rewrite_of_very_many_rows_locks_its_table.py` in `tests/bugs/locks`.

## Attempts to break it

A second review held 150,000 locks while the checkers went to 3, 1, 4 and 2. `SKIP LOCKED` found none of 300 rows free, and `NOWAIT` was refused. In five more changes, a holder of as many that wrote nothing committed each time. No checker was killed meanwhile.

## Cost

While a transaction holds more than 2,048 locks at a checker, a failure of that checker is noticed 10 ms later for each thousand. The topology has one more field.
