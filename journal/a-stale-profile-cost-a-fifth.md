# A stale profile cost a fifth

**The problem.** After the fixes since 0.5.0, a commit of `peak` took 1,114 µs in place of 945. The suspects were the timing of turns, the stores' warming, the accounts of reads and permits, and [the recorded profile](a-recorded-profile.md).
**The decision.** The profile was recorded again, and no code was changed.
**The number.** A commit then took 1,168 µs against 0.5.0's 1,116, by the medians of seven runs each. With the stale profile it took 1,443.

## How we knew

These are `perf`'s samples for a thousand commits, from one run each on a crowded machine, without the gateway's cache.

| | own code, 0.5.0 | with the stale profile | kernel, 0.5.0 | with the stale profile |
|---|--:|--:|--:|--:|
| gateway | 188 | 245 | 177 | 182 |
| sequencer | 13 | 18 | 37 | 36 |
| journal | 11 | 15 | 27 | 28 |
| storage, which is mostly RocksDB here | 134 | 143 | 33 | 35 |

Our own code grew by a third in every role alike, also in those that the fixes had hardly touched, and the allocator and the decoders had become calls. Messages and turns for a commit stayed the same.
The thread's processor clock had under 0.1% of the gateway's samples, since it is read only once in 10 ms.

## The runs

Eight cores beside 24 overloaded ones, 256 clients, 200,000 accounts, 7 s each, in turns. The retrained build also has the later work on storage.

| µs for a commit | |
|---|---|
| 0.5.0 | 1,116 / 1,109 / 1,175 / 1,149 / 1,117 / 1,055 / 1,099 |
| The stale profile | 1,445 / 1,331 / 1,443 |
| Retrained | 1,258 / 1,224 / 1,054 / 1,314 / 1,139 / 1,168 / 1,098 |

The 5% that is left is within these runs' spread, and is not ruled out.

## The gateway's cost: nothing gained

On 32 machines the buyers' gateways fill first, at 3.6 cores for 10,000 commits a second. Their workers' profile is flat: 31% in the kernel, 16% in `transaction`, 5% in `memmove`, 2% in the allocator, and no other function above 1.5%.
On one machine we traced the callers of `memmove`, the allocator and the searches. None has more than 0.4%. A change to such a function also loses its share of the recorded profile, so we made none.

The workers of one gateway took from 0.3 to 0.8 cores, and we first took that for uneven load. But the busiest was nearly always the one on the core that takes the network's interrupts, which was preempted least.
We guess that it only makes smaller batches. No counter has each worker's statements.

That 72 gateways take 2,295 µs for a commit at 40,000 a second fits [what is known](fewer-and-fuller-threads.md): a thread with 90 commits a second wakes for nearly every message. We did not change that. `--nap` on buyers between machines is untried.
