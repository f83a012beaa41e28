# A frozen or dead switch stopped all commits

## How it showed

Commits stopped for as long as the switch of a machine with a seated checker or a journal's leader was frozen or down: for 30 s, or for good. Behind the switch of the sequencer's leader every commit took a second. This was the gap of 4.7 s that nobody could explain.

## Cause

Health is judged on the direct links, and the work goes through the switches. So a role that nobody could reach looked well, and kept its office.

## Fix

A switch only saves packets, so nothing depends on one any more. It answers within 50 ms whatever it is sent. A node whose own switch, or a switch whose peer, has owed an answer for 250 ms breaks those circuits and refuses new ones. A link that is refused so dials its peer directly. Every ten seconds or so it tries the switches, and goes back once they carry.

The other way was to judge each role by its users' path, and move it. That takes a rule for each role, and a failover for a fault that harms none of them.

## Tests

`a_link_goes_around_either_switch_while_it_is_frozen_or_dead_and_then_comes_back` in `crates/base/runtime/tests/network.rs`. In `tests/bugs/cluster`, `commits_go_on_without_a_checkers_switch.py`, `commits_go_on_without_a_journal_leaders_switch.py` and `commits_stay_quick_without_the_leaders_switch.py`.

The simulator has a model of the switches, which follows production's rules in `crates/base/runtime/src/silence.rs`. Its storms kill, pause and cut them, and its scenario `lost-switch` times
the recovery. Three mutants take those rules away. The sockets and cells of the real switch are outside it.

## Attempts to break it

A second engineer, who did not write the fix, froze and killed one, two or all four switches at random for 50 s, some for just about the 250 ms, under writers at two gateways.
All 16,384 commits were acknowledged and there once, and the longest gap was 0.67 s.

## Cost

Two new kinds of cell, so the protocol changed. A line on which nothing flows back carries up to 20 more packets a second, and each node behind a switch wakes 20 times a second. A switch that is starved for 250 ms is gone around too. Leaving and going back each lose the messages that are on their way, which are sent again.
