# A successor was given the console's port

Found by the tester of the operator's tools, a model.

## How it showed

A dead machine's journal was never rebuilt, because the console's port was the next after the nodes'.

## Cause

Placement took the next port, and knew of no other use. `scale` overlooked the balancers' port.

## Fix

Placement is told the three other ports by its machine, and both pass over them. To refuse such a cluster file would have stopped clusters that run.

## Test

`tests/bugs/operate/a_new_process_gets_no_port_that_the_file_has_for_another_use.py`

## Cost

None.
