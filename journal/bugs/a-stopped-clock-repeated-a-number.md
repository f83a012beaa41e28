# A gateway whose clock had stood still gave a number twice

## How it showed

A gateway was frozen and its clock stopped, as in a paused virtual machine. Another client called `setval` or `RESTART`, and drew a number. When the gateway woke, a transaction that was open there drew the same one.

## Cause

[The recall of blocks](setval-waited-for-a-frozen-gateway.md) outwaits a silent gateway, which trusts its blocks for 400 ms after it has asked for a snapshot. By its own clock that time had not passed.

## Fix

A call now also needs a snapshot that its session has asked for since the statement arrived. No clock decides that: the session notes whenever it waits for its client in an open transaction, as it already did to learn of a `REVOKE`.
The statement's own snapshot counts, and so does the one for its rights. Statements that arrived together share one. The rule is `is_up_to_date` in `execute/sequence/recall.rs`.

That left a statement that was already running, which was [mended later](a-running-statement-overlooked-setval.md).

## Tests

`a_gateway_whose_clock_stood_still_repeats_no_number.py` and `a_stopped_clock_repeats_no_number_in_an_insert_or_a_fetch.py` in `tests/bugs/outcomes`.

## Attempts to break it

A second review tried to use a revoked right, since a look clears the note that `REVOKE` relies on too. All 152 attempts got 42501.
They drew by a call, a default, a trigger or a definer's routine, and then read in the same script, pipeline or statement, as three kinds of role and at three levels of isolation.
In eight of them the gateway was frozen during the `REVOKE`, and had the statement before it heard the cluster again. A look brings the newest schema version, and that alone makes the rights stale.

These ended as on 60753cf3: a transaction's own new, altered or set sequence, another's `setval` or change of schema, a cursor, an imported snapshot, and one that was seven seconds old. `fuzz-outcomes` found nothing in a minute.
Only a stall of the sequencer differed. A draw that came in its first 400 ms used to be answered at once. It now waits, and gets 40001 if the stall lasts over ten seconds.

## Cost

In an interactive transaction of the first superuser, each statement after the first that draws from a block waits for one more round trip, however many numbers it draws. Other roles already made that trip.
So it waits from the start of a stall of the sequencer, and not only after 400 ms, [as patiently as before](nextval-failed-in-a-stall.md). The on-sale's checkout uses no sequence, and pays nothing. The cost in throughput has not been measured.
