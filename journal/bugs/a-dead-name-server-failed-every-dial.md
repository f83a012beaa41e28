# A dead name server failed every new connection

Found by the tester of outside assumptions, a model.

## How it showed

While the first of two name servers was dead, a machine that restarted stayed out of the cluster.

## Cause

A dial had one second, lookup included, and the C library waits at least that long for a silent server. The late answer was thrown away.

## Fix

A lookup runs on its own thread, outside that limit, and its answer is kept. A dial waits 100 ms for a fresh answer, and then uses the last.

## Tests

`tests/bugs/cluster/a_machine_rejoins_while_its_first_name_server_is_dead.py`.

## Other tries

A longer limit would not do, since callers have limits of their own, and each reconnection would take seconds.
