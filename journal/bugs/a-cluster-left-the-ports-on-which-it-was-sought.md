# A cluster had left the ports on which it was sought

Found by a reader of the code, a model.

## How it showed

`scale` removed the first three processes of two machines. The third machine then lost its disk, and waited for good for another to answer.

## Cause

A machine without a topology asked only the first three ports of the others. And placement gave each new process the port after its machine's highest, so ports only drifted upwards.

## Fix

Placement fills vacated ports first. Each search also asks three ports at random, out of twice as many as the file's largest machine has processes. A machine whose processes are all beyond even those is not found, but `scale` hands the topology over in any case.

A router that finds no sequencer now asks stores for the topology too, and not only routers. That part was not reproduced, and has no test.

## Tests

`tests/bugs/cluster/an_emptied_machine_finds_a_cluster_that_has_left_its_first_ports.py`.
