# The beat

**The problem.** Journals' batches, cuts and rounds of snapshots each ran as fast as they could. A wake-up costs 25 µs and a sync over 100, so a third of the load burned nine tenths of the processors.
**The decision.** Each request carries a patience, which follows how soon its clients come back. Shared work is done once in a period that all recent patiences allow, and only while requests overlap.
**The number.** In the simulator, with 600 clients that think for 100 ms, a journal handles 0.43 of the packets, the sequencer 0.35 and a router 0.30.
