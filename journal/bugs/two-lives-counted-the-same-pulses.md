# A sound replica stopped for the pulses of its twin

## How it showed

In the group's storms 900365 and 900720, a replica that had just rejoined stopped, and said that it had been put back. It had not. It came back at its next start.

## Cause

Two lives that claim at once have tenures that differ only in their lower halves, and pulses start from the upper half. The loser had already rejoined and counted some.

## Fix

A replica that has yet to rejoin claims again if a peer knows a pulse that its claim would count.

## Tests

Both seeds are in `nor_does_one_in_which_replaced_machines_run_on`, in `consensus`.

## Attempts to break it

None yet.

## Cost

One more round of probes after such a race.
