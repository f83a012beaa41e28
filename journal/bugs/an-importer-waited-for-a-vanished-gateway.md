# An importer waited for a vanished gateway

Found by the tester of clients and connectors, a model.

## How it showed

When the machine of the gateway in use fell silent during a cut-over, the source stayed closed and the target read-only.

## Cause

TCP sends no keepalive while data is unacknowledged, and retransmits for a quarter of an hour.

## Fix

Every connection with keepalives now asks the kernel's counts, as the gateway does for its clients. The importer gives up on a target's machine after 10 s. `TCP_USER_TIMEOUT` was not used, since it also ends a COPY that a live gateway reads slowly. No cost to the database.

## Test

`tests/bugs/import/an_import_outlasts_a_gateway_that_falls_silent.py`

## A paused gateway

A tester of that fix paused the gateway, whose kernel goes on answering. With several `--to`, the importer now logs in at each every 5 s. When one first takes 10 s, it starts again as after any lost connection, and tries that one last: `import/an_import_outlasts_a_gateway_that_is_paused.py`.
