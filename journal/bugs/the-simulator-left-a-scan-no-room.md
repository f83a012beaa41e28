# The simulator left a scan no room to finish

## How it showed

About one seed in 1,300 of `loads`, `migrations` and `on-sale` said that clients never finish.

## Cause

The simulator was wrong. It shrank the limit on reads that wait for an epoch to between 1 and 4, and the queue for the disk shared that limit. A scan of a table is 256 lookups at once, so with one replica lost it timed out at every try. As shipped the queue holds 65,536.

## Fix

The queue has a limit of its own. Storms shrink it as before, with the same draws. The scenarios in SQL add 256, so one scan fits and two still overflow it.

## Tests

`tests/bugs/tests/the_simulator_gives_a_scan_room_to_finish.py`. Its seeds take other paths after any change to a role, so it shows the fix only on 95cb781 with this change alone.

## Attempts to break it

A second review, by reading: no verdict, seed or draw has changed, and storms and the shipped limit are as they were. The scenarios in SQL no longer meet
a queue of 1 to 4, and could not have passed with one, so that is a smaller load and no weaker judgement. Storage's own story still overflows a queue of 3.
What remains untested is the cause on the gateway's side: it repeats all refused lookups at once, so scans that together overflow the shipped queue may starve each other.

## Cost

None.
