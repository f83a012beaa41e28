# `force-rejoin` overlooked the last cuts

## How it showed

In [following the runbook](../following-the-runbook.md), with machines put back to images of slightly different moments. `force-rejoin` took a journal that lacked
an entry which the sequencer's log had ordered. Storage then waited for that entry, and nothing was committed for 30 s. Once it had not ended after two minutes.

## Cause

The command compared each journal with the newest cut that the sequencer knew to be committed. A replica that has restarted does not know that of its last cut or two,
and commits them as soon as there is a leader.

## Fix

The sequencer answers the command with the last cut in its log. Even a cut that was never committed covers only entries that were, so no sound journal is refused.

## Tests

`tests/bugs/cluster/force_rejoin_refuses_a_journal_that_lacks_the_last_cuts_entries.py`.

## Attempts to break it

A second review tried it by reading. No sound journal is refused. But only the cut with the latest epoch was used, and a deposed leader's may be that, and yet cover less than its successor's.
The command now compares with the last cut of every replica. That case has a unit test, `a_deposed_leaders_later_cut_does_not_hide_what_its_successor_has_ordered`, and was not staged with real processes.

## Cost

None.
