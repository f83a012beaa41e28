# A refilled journal went unnoticed once all routers had restarted

Found by a model, by reading, as what [the first fix](a-journal-filled-its-lost-positions-again.md) had left (K3). It has been shown only in the routers' stories, since we cannot put a real process back with its memory.

## How it showed

A journal's replicas were put back by one commit, and put other entries at the lost positions, in the same term. Meanwhile all routers restarted. No alarm came.

## Cause

Only routers knew the digests of a journal's batches, and only in memory.

## Fix

A journal's replica sends the digests of its last four committed batches with each report. The sequencer's leader stores with each cut the digest of every journal's last covered batch.
It raises the alarm if a report has another digest for that position. A router that starts is given the stored digests, and shows them in its tails as if they were its own. All of this waits for cluster version 9.

| other options | why not |
|---|---|
| Keep the digests in the leader's memory | An election would lose them |
| Store the newest committed digest, covered or not | A journal that had lost only uncovered entries would stop the cluster, with no commit lost |
| Make them a field of `Cut` | Every message with a cut would need a second form, and gateways have no use for them |

## What is left

A running router that missed the lost entries has no digest of them. If the reports of the refilled position are lost too, it may stream the second history's entries until [the alarm comes](a-lagging-router-hid-a-refilled-journal.md).

## Cost

Each replica hashes each batch. A report has about 40 bytes more, in the same packet, and a stored cut about 10 more for each journal. No commit waits for anything new.

## Tests

`tests/bugs/cluster/a_refilled_journal_is_noticed_after_all_routers_restart.py`, and in the routers' stories `the_sequencer_notices_a_refilled_journal_without_any_router`,
`a_refilled_journal_is_noticed_by_new_routers_under_a_new_leader` and `a_sound_journal_raises_no_alarm_with_new_routers_under_a_new_leader`.
