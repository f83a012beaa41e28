# The time of a refusal told a revoked value

Found by a tester of earlier fixes, a model. The variant with a first statement was found by reading.

## How it showed

At a gateway that was paused during a `REVOKE`, a right guess of a PIN was refused after 3 s, and a wrong one at once.

## Cause

Two kinds of statement ran on rows before they knew their rights: a later one under [the lease](../the-revoke-waits.md), and a first write at a tentative snapshot.

## Fix

This was the fourth leak of that fast path, after a copy, a count and a timeout. So it is gone: a later statement asks first, as `COPY` and `EXECUTE` always did.
With it went the limit on a commit's deadline, the dating of changes, and every place that had to remember to confirm rights.

A tentative statement still sends its lookups and locks beside the request for its snapshot. It gets the rows only once that has come with the same schema. Both take the same round trip.

| option | verdict |
|---|---|
| Stop the statement when the answer comes | It only shortens the difference |
| Let only writes by key run ahead | Their expressions can take any time too |
| Hold back a later statement's rows, as for a tentative one | Not built. Storage evaluates a scan's conditions, and lock waits would need it too |
| Take no tentative snapshot for ordinary roles | A round trip more than is needed |

A `REVOKE` still waits for every gateway or for 500 epochs. A running routine goes by what its gateway has been told, and gateways of 0.4.0 rely on the lease during an upgrade.

## Tests

In `tests/bugs/access`: `a_paused_gateway_tells_no_revoked_value_by_the_time_of_its_refusal.py` and `…_of_a_first_write.py`.
`a_first_statement_runs_on_no_row_that_it_has_lost_the_right_to` in `round_trips.rs` forces the second race. Two unit tests and six mutants of the lease went with its code.

`a_lock_costs_no_round_trip_of_its_own` then failed, with 3 for 2. A gateway no longer asks for a snapshot at each change of schema, which shifted the simulator's random delays, and the test divided four samples by four.
In ten worlds that differed only by such a shift, its ratio was between 1.59 and 2.60. It now sums those ten, and expects what it did.

## Cost

An ordinary role's later statement that reads from storage takes two round trips in place of one. One whose rows were predicted or cached takes one, as before, so by the code a learned checkout is unchanged. That was not measured. The first superuser pays nothing.
