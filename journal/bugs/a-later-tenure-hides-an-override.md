# A later tenure hid the commits that an override had lost

## How it showed

A machine is away, and `force-rejoin` loses commits that only it has. It should stop when it returns. It did not if a second `force-rejoin` had come between,
which any restart of another machine calls for meanwhile, or if an empty machine had stood in for it. Its storage could then answer with the lost rows.

Under `up` the opposite happened: one such replica stopped every process, at each start.

## Cause

Where the log ended was kept only in the tenure that the override made. The next override moved it forward, and the next claim dropped it.
The supervisor took all its children to be one machine.

## Fix

The group keeps where its log ended at every override, beside the tenures, and any disk that has had a successor is measured against them all.
On loopback only the replica itself stays down.

A first fix kept one position for each replica. A disk then passed if its successor had been given up too, and so did the disk whose old image had been forced.

## Tests

`a_second_override_does_not_hide_what_the_first_lost`, `nor_does_a_successor_that_has_come_and_gone`, `nor_does_a_successor_that_was_given_up_too`,
`the_disk_whose_image_was_forced_has_another_history_too` and
`one_that_came_back_and_is_given_up_again_is_judged_by_the_second_override` in `consensus`, and `tests/bugs/operate/up_goes_on_without_a_replica_that_was_given_up.py`.

## Attempts to break it

A second review lost 50 rows by forcing an old image on three machines, and then restarted and forced each of the two survivors. An empty machine stood in for the third, and was destroyed.
The old disk then came back twice. It stopped each time, no gateway showed its rows, and the others went on committing. That was one run, and `up` was not tried.

## Cost

About 12 bytes for each override, in each segment of the log and in the first messages between two lives.
