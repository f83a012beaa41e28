# `scale` did not wait for the machines that it added

## How it showed

It reported success for a machine that had never run, and stopped the only gateway before its successor ran. A gateway that was added while the last was draining got a random port. A move to all new machines never ended.

## Cause

Nothing looked at whether an added node was running, and a new machine could learn the topology only from the machines of its own file.

## Fix

`scale` waits for every node of a listed machine, and hands the topology to a machine that is waiting for one. Placement keeps a draining gateway until another serves. On one machine a gateway starts only when the one before has left.

## Tests

`the_last_gateway_stays_until_another_serves`, `a_rolling_restart_passes_over_a_dead_process_that_nothing_depends_on`, and `tests/bugs/operate/scale_succeeds_only_if_the_new_machines_run.py`, `tests/bugs/operate/scale_keeps_the_last_gateway_until_its_successor_runs.py`, `tests/bugs/operate/a_gateway_that_is_added_again_gets_the_clients_port.py`, `tests/bugs/operate/a_cluster_can_move_to_all_new_machines.py`.

## Attempts to break it

A second review moved the only gateway to a machine that started late, died for 45 s and came back, while another new machine started a minute late. `scale` waited, said for whom, and ended with just what the file said.
The old gateway leaves as soon as its successor has served, so nobody could connect while that one was dead.

## Cost

`scale` no longer ends while a listed machine is down.
