# A frozen checker was not replaced for 10 s for each million locks

## How it showed

A tester, a model, found it in 0.5.0. With an idle transaction that held 800,000 locks, a frozen checker stopped all commits for 8 s, although a standby was ready.

## Cause

To hand over so many locks takes one long turn, which may come at any time. So the checker asked for grace for as long as it had them, and the sequencer could not tell that turn from a freeze.

## Fix

From cluster version 11 on, grace lasts only until 750 ms after the checker's last sign of life. A checker that has asked for over 500 ms sends the sequencer such a sign every 50 ms, and in a long turn [a stand-in](../long-turns.md) does.
The gap is now 0.74 s.

## Cost

Twenty messages a second to each replica of the sequencer, from a checker that has asked for so much grace. One that is starved of processor time for 750 ms now loses its partitions, and with them its locks.

## Tests

`tests/bugs/limits/a_frozen_checker_is_replaced_in_time_beside_a_large_delete.py`, and `grace_excuses_only_a_checker_that_shows_signs_of_life` in the sequencer.
