# A REVOKE was late at another gateway

## How it showed

An open transaction read and wrote for a moment after a `REVOKE`, or the drop of its role, had been acknowledged at another gateway.

## Cause

"Now" was as far as the session's own gateway had heard.

## Fix

Once a transaction that keeps its snapshot has waited for its client, or has imported a snapshot, its next statement asks the sequencer for
the present, and has its rights compared with that. The statements within a routine still go by what the gateway has heard since.

## Tests

`tests/bugs/access/a_revoke_counts_at_once_at_another_gateway.py`, which pauses the gateway.

## Attempts to break it

A second engineer, who did not write the fix, tried pipelines, bound portals, prepared statements, cursors, COPY, routines, savepoints, `SET
ROLE` and READ COMMITTED, with the gateway paused. A statement that came [with the end of a COPY's data](a-revoke-was-late-behind-a-copy.md)
still went by old rights, which is fixed. An open cursor stays readable, as documented.

## Cost

For every role but the founder, each later statement of an interactive transaction takes one more round trip, and waits while no sequencer
answers. Statements that arrive together share it, and READ COMMITTED's new snapshot serves for it. To have the `REVOKE` wait for every
gateway would be cheaper, but takes leases to be right for one that is cut off. [That came later](../the-revoke-waits.md).
