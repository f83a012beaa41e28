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

A second review ran 2,000 fresh storms with twins, from 7,100,000, with and without drags. Seed 7101178 failed the assertion that no sound replica stops, but that replica was not sound.
It was the loser of two such claims, and heard of the winner's pulse before it heard of its tenure. So it stopped, as it had to, but said that it had been put back or cloned.
Either way it loses its witness, and finds its successor at its next start. To wait for the true reason would keep a machine that really was put back running for longer.

The assertion now passes over a life for which a later tenure has been claimed, in storms with twins only. Without the fix, the two seeds above still fail it.

## Cost

One more round of probes after such a race.
