# A long outage of a moving range lost its slots

It was left by [the fix of the short outage](a-moving-range-lost-its-row-log.md), and a model that read the journal listed it. It is in 0.5.0. Class S1.

**Cause.** All old replicas of a moving range are silent, and only they have the end of its row log, which they must replay from the journals. After 30 s the joiners became replicas. Two replicas that have flushed let the journals be trimmed, so the old ones could no longer replay.

**Fix.** Only one joiner becomes a replica, and serves the rows. The others have the rows too, and stay joiners. The range's second best replica is then an old one, so the journals keep what it needs.

| option | verdict |
|---|---|
| Promote no joiner | The rows would be unreadable although three stores have them |
| Have a replica without the log report nothing as durable | That would also hold the journals during every ordinary copy of a log, which has taken five minutes |
| Promote one | Kept |

**Cost.** If all three old machines are gone for good, commits stop once the journals are full, until the slots are dropped. Without the move, the same three failures would have lost the rows.

**Test.** `silent_replicas_stay_in_their_range_while_no_other_has_the_row_log` in placement's stories. It used to demand three new replicas, and now demands one, and two joiners.
A second reader found that less strict, since nothing said that the joiners had the rows. It now does.

**A second try.** The first fix held the other joiners back only while the promoted one was well. The tester of these fixes, a model, restarted it for 3 s, and lost the slot on real processes.
No second joiner is promoted now, even if the first dies for good. The range then waits for one of its four replicas, or for the slots to be dropped. `feed/a_slot_outlasts_a_long_outage_of_a_moving_range_and_a_restart.py` shows it.
