# A later tenure hid the commits that an override had lost

## How it showed

A machine is away, and `force-rejoin` loses commits that only it has. It should stop when it returns. It did not if a second `force-rejoin` had come between,
which any restart of another machine calls for meanwhile, or if an empty machine had stood in for it. Its storage could then answer with the lost rows.

Under `up` the opposite happened: one such replica stopped every process, at each start.

## Cause

Where the log ended was kept only in the tenure that the override made. The next override moved it forward, and the next claim dropped it.
The supervisor took all its children to be one machine.

## Fix

Later claims keep that position, and an override leaves it alone for a voter that has not been back. On loopback only the replica itself stays down.

A disk is still measured only against the last override that gave up a life of its replica. So it passes if a successor has been given up since.

## Tests

`a_second_override_does_not_hide_what_the_first_lost`, `nor_does_a_successor_that_has_come_and_gone` and
`one_that_came_back_and_is_given_up_again_is_judged_by_the_second_override` in `consensus`, and `tests/bugs/operate/up_goes_on_without_a_replica_that_was_given_up.py`.

## Attempts to break it

Only its author has tried.

## Cost

A replica that was once given up has a few more bytes in each message to its peers.
