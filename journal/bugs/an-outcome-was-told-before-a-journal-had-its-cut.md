# `pg_xact_status` confirmed a commit whose cut no journal had

Found by the tester of [K2's fix](barely-later-journals-were-dropped-in-silence.md), a model.

## How it showed

The only journal stalled between a commit's entry and its cut, so the client got 40003. `pg_xact_status` said "committed". Then the power failed, and all machines but the journals' were put back to images.
The cluster was healthy, lacked the row, and said "aborted".

## Cause

That answer is how a client in doubt gets its acknowledgement. But it came from a read, and only commits waited for a journal to keep their cut.

## Fix

An outcome that is read, whether "committed" or "aborted", waits in the same list as commits do, for the cut of its snapshot. One that is written was a commit already.

## Cost

From cluster version 9, `pg_xact_status` takes a round trip and a sync of a journal more. If no journal answers for 2 s, it gets 40001, and can be asked again.

## Tests

`no_outcome_is_told_until_a_journal_has_its_cut`, and `tests/bugs/cluster/a_commit_that_pg_xact_status_has_confirmed_is_kept_or_missed.py`.
As the tester wrote it, that demanded an answer while the journal was stalled. Now, after a 40001, it lets the journal go on and asks again. It must still hear "committed".
