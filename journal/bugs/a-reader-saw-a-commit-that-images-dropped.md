# A reader saw a commit that old images then dropped

Found by a model, as what [the fix of K2](barely-later-journals-were-dropped-in-silence.md) had left.

**How it showed.** The only journal stalled between a commit's entry and its cut. Another session read the row while the writer still waited. Then the power failed, and all machines but the journals' were put back to images.
The cluster was healthy, and lacked the row. If the journal went on before the power failed, the alarm came.

**Cause.** Only a writer waits for a journal to keep its cut. No surviving disk shows that the entry was ever ordered.

**What was tried.** We had a transaction wait until a journal had kept the cut of its first snapshot, as `pg_xact_status` does. The test then held, but only because the reader got 40001, in 3 of 3 tries.
So no read would be answered while the journals stall, and each would wait for a sync. That would hurt in one ordinary fault, to cover a commit that was never acknowledged and that takes three faults to drop. It was taken out again.

**Why no start can notice.** The disks are then just what a plain loss of power leaves if it comes between an entry and its cut. An alarm would be false after such a loss, which is one ordinary fault.
So the entry must either be committed at the start, or not be shown until a journal has its cut.

| option | why not |
|---|---|
| Commit every uncovered entry at a cold start | [Their order is lost, and two may conflict](barely-later-journals-were-dropped-in-silence.md). It could damage data in an ordinary fault |
| Have readers wait for a journal | This is what was tried |
| Have readers take the newest cut that a journal has kept | They would not wait. But to be fresh they must hear of that cut before its writers are answered, so every commit would need a further round trip to the sequencer's quorum. A waiter for a lock also gets the holder's row by the cut alone, and would have to wait for a sync at each hand-over of a hot row |

The last would close it. It needs new messages and a new cluster version, and was not built.

**Fix.** "No start can notice" was too strong. It holds only for images from just before the covering cut, and the test's were two seconds older.
The gateway now sends its newest cut [ahead of each append](../every-witness-is-heard.md#a-cut-ahead-of-each-entry), and waits for nothing.

**Test.** `cluster/a_commit_that_a_reader_has_seen_is_kept_or_missed.py`.
