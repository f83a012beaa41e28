# A commit on barely later images of the journals was dropped in silence

Found by the tester of membership, a model (K2). [The first fix](later-journals-were-dropped-in-silence.md) had left the last second.

From cluster version 10 on, [the entry is recovered](../recovering-uncovered-entries.md), and a commit no longer has the wait that this page describes.

## How it showed

All machines were put back to images, and the journals' were a moment later than the others'. The cluster was healthy, and lacked a commit that it had acknowledged in that moment.

## Cause

A journal heard of a cut only after the client had. Until then its disk was just what a loss of power leaves, so [no rule for a start](../a-second-history.md#barely-later-journals-once-more) could be right.

## Fix

Once a gateway has read a commit off a cut or the stream, it sends that cut's name to the journal that it is using. The leader puts the name in its next batch, and answers when a quorum has that. Only then is the client told.
Every replica shows the last such cut in its log, and the sequencer raises the alarm if it lacks it. This waits for cluster version 9.

Only the client waits. Checkers free the rows, and readers see the commit, by the cut alone. A journal that is late is passed over for another, and a full one still keeps cuts. If none answers within the commit's timeout, the client gets 40003.

| cheaper options | why not |
|---|---|
| Commit the uncovered entries at a cold start, and let only voids wait for a sync | Their order is lost, and two may conflict, since a checker frees a void attempt's rows by a cut too. Every grant and entry would have to name its cut. That is a second protocol of recovery, and was not built |
| Have each entry name a cut that is later than its transaction's snapshot | It is free under load, but misses a transaction that was open when the images were taken |
| Send the journals each cut while the sequencer is still syncing it | A loss of power could then leave a journal ahead, and the alarm would be false |
| Wait only for the leader's own disk | It saves a hop, but that disk may be the one that is lost or put back |

## What is left

[A reader may see a commit](a-reader-saw-a-commit-that-images-dropped.md) before its client is told: by a few milliseconds, or for as long as all journals stall. If the journals' images fall in between, that commit, never acknowledged, is still dropped in silence.
And nothing is noticed if the journal that kept the cut goes back with all the others.

## Cost

**Every commit that writes waits for one more round trip to a journal's quorum, with its sync.** Between regions that is a round trip between them. A busy journal makes no further sync, and a lone commit makes a second.

| measured | before | after |
|---|---|---|
| A lone client's transaction in the simulator (`beat.rs`), which reads and writes a row | 10.0 ms | 12.7 ms |
| Commits of the few closed-loop clients in 60 seeds of `failover`, with the first form of the fix | 23,074 | 15,904 |
| A lone `UPDATE` on real processes, at the median, in two runs | 5.5 and 3.8 ms | 4.3 and 4.4 ms |
| Commits in 10 s of `bench peak` with 256 clients, in the same runs | 13,367 and 22,173 | 13,156 and 14,606 |

The real runs had lightly optimized builds, a few commits apart, on four cores that builds shared, at a load of 90. They are too noisy to give a figure. [On an idle machine](../what-the-fixes-after-0.4.0-cost.md), all fixes together cost 6.0% of the peak with this one, and had cost 3.9% some time before it.

## What failed on the way

- A batch with only a cut was covered by a cut of its own, and counted for the spacing of batches. It now asks for neither. Most of a lone client's cost stayed.
- To that end a slice called such a batch uncommitted. At the end of an earlier term, a router then dropped it and began again for ever, if each slice had one batch.
  Seeds 1 of `scores`, 3 of `tenants`, and 2 and 6 of `loads` failed, as did four more of the suite's tests of seeds. We traced the second, and all pass with the mend. `a_cut_that_ends_an_earlier_term_is_served_as_committed` needs no seed.
- The gateway first chose a journal anew for each cut. One journal then had twice the others' batches, and `a_crowd_shares_batches_cuts_and_snapshots` failed. It now chooses only when an answer is overdue.
- `a_lone_client_never_waits_however_patient_it_seems` also asks for a least number of transactions, which was just under what the old path gave. That is now 230 in place of 300. Its comparison is unchanged.
- Seeds 37, 39 and 51 of `second-history` failed because its case without proof expected this very silence. That case now keeps the gateways' cuts from the journals, and a new one lets only those through and expects the alarm.
- [A stall among waiters](a-waiter-kept-its-place-at-a-later-row.md) came twice where it had come once.

## Tests

`tests/bugs/cluster/a_commit_on_barely_later_images_of_the_journals_is_kept_or_missed.py`. The new case of `second-history` forces its race. The journal's stories have `a_cut_counts_as_kept_only_once_a_quorum_has_it` and `a_full_journal_still_keeps_cuts`.
