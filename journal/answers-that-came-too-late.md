# Answers that came too late

**Problem.** On an overloaded machine, storage that had fallen behind never caught up, and the fault test failed `Recovers`.
**Decision.** A batch that arrives for a session which was given up makes the feed wait longer before it gives up the next.
**Number.** The routers of one shard sent 1,009 MB, of which subscribers took about a fifth.

A feed that is silent for 250 ms starts both of its sessions afresh, in case messages were lost. Batches for closed sessions are dropped.
Once a window of 1 MB took longer than that to arrive, every answer was dropped, and each restart put two more windows into the
same queue. Version 0.2 fails in the same way. Only the storage on the machine with no router of its own was caught.

The first guess was that replay is simply too slow on a starved machine. The routers' count of bytes sent, against the subscribers' count
of bytes taken, showed the waste. A story then showed it without any load: a laggard 300 ms from its routers never moved.

Two other cures were thought through and not built. Taking late batches all the same would move the stream, but leave the flood that
makes them late. Doubling the wait at every alarm would slow each recovery from a real loss, and forget what it had learned at every batch.
The rule in `subscriber/src/restarts.rs` changes nothing until a session has in fact been given up too soon.

With it, the seed that had failed with both versions passed its six starved machines, in one run on a machine that was about as busy.
