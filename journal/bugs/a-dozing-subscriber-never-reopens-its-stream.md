# A dozing subscriber never reopens its stream

**What happened.** In the simulator's storm, seed 8004629 on 681fe0ad, a storage node lost batches in a partition and never caught up. No answer was wrong, and the audit did not end.

**The cause.** A feed whose batches were lost starts new sessions when its alarm sounds. Each change to a longer stride put that alarm off by the difference. The seed's node [dozed](../the-beat.md#dozing) after 19 ms,
and the audit's reads roused it ten times a second, so the alarm receded faster than time passed. As shipped a node dozes after 2 s, and the alarm would only have been late.

**The fix.** A longer stride counts from the last batch, and not at all once the alarm has sounded.

**The tests.** `changes_of_stride_do_not_keep_putting_the_alarm_off` in the subscriber's `feed.rs`, and the seed, which is among those that always run.
