# `force-rejoin` overlooked those who had seen more

Found by the tester of membership, a model.

## How it showed

- The sequencer was forced, and commits were lost, although all replicas of a journal had seen their cuts.
- A journal was forced, although stores and routers had seen commits that it lacked. The machine that had them was then refused.

## Cause

A journal reported no epoch. And a journal was judged only by the sequencer's cuts, which were checked in turn only if the sequencer was named too.

## Fix

All the checks are in `force_rejoin/evidence.rs`. Journals and routers report the newest cut that they have heard of. Whichever group is named, the sequencer's best log must reach every epoch in any report, and that of the newest topology.

Found on the way, by reading:

- A deposed leader's uncommitted cut could hide a loss by its later epoch. The best log is now chosen by term.
- A journal's long tail of an old term could do the same. Terms are compared too.
- An override that found no majority stayed in force, for whichever peer came next. It now lapses after a second.

## Tests

The tests in `evidence.rs`, `an_override_that_did_nothing_lapses`, and in `tests/bugs/cluster`, `force_rejoin_of_the_sequencer_heeds_what_a_journal_has_seen.py` and `force_rejoin_of_a_journal_heeds_what_storage_has_seen.py`.
