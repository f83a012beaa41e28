# systemd gave up on a machine after five quick failures

Found by a reader of the code, a model.

## How it showed

By reading only. No systemd was at hand.

## Cause

The unit restarted `run` after a second, and kept the default limit of five starts in ten seconds.

## Fix

`StartLimitIntervalSec=0`.

## Tests

`tests/bugs/cluster/systemd_never_gives_up_on_a_machine.py`, which reads the unit.
