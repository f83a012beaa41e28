# One crash beside a machine that was down stopped the group

## How it showed

With one machine under maintenance, a restarted sequencer process on another waited for it, and nothing was served.

## Cause

Every start was taken for a possibly old disk.

## Fix

A process leaves a witness of its synced log with its supervisor. A successor whose log reaches that needs no word from its peers. See [one history](../one-history.md).

## Tests

`a_process_that_restarts_on_the_disk_that_it_left_needs_no_third_replica`, `one_that_restarts_on_a_copy_from_a_moment_ago_does`, the storms, a mutant, and `tests/bugs/cluster/a_process_may_crash_while_a_machine_is_under_maintenance.py`.

## Attempts to break it

A second engineer, who did not write the fix, swapped old logs in under a running supervisor, and killed most logs' processes at once, under load. Nothing was lost. Only a witness that is put back together with its disk got past it: see [that bug](a-machine-is-put-back-with-its-memory.md).

## Cost

One write of 104 bytes to memory, by a system call, after each sync of a log.
