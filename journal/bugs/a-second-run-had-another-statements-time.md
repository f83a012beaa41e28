# A second run had another statement's time

## How it showed

Under `statement_timeout`, the second statement of a script or a pipeline met a conflict. The client was then told that the first had timed out, although it had taken less than the limit both times.

## Cause

The earlier statements were run again under the deadline of the one that had met the conflict.

## Fix

Each statement of a second run has its own limit, and the clock of the interrupted one stops meanwhile. A timeout is reported at the statement that ran into it.
If a pipeline's client has had the earlier answers, it is waiting for the present statement, so all of the replay counts as that one's time.

## Tests

`each_statement_of_a_second_run_has_its_own_timeout` in `crates/sql/session/tests/outcomes.rs`.

## Attempts to break it

A second review sent the test's six cases to real clusters. On 5f342bb5 five gave a wrong answer, and now none does. It also read
each way out of a second run for a limit that is left over, and found none.

## Cost

None.
