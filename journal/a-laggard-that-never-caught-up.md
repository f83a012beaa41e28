# A replica that is behind must gain on the writes

**The problem.** Under bulk loads, about one simulator seed in 200 never recovered: a storage replica was replayed to more slowly than the writes came.
**The decision.** A replay's quota grows with the writes, large chunks are not evicted while they are read, and a replica that stays behind for a minute skips to the present.
**The number.** Of 1,700 fresh `loads` seeds after the last of these fixes, one failed to recover, for another reason. One more outlasted the limit on real time, and passed without it.

We took it for one bug. It was six, and each showed only once those before it were mended. Each row is one seed, and the times are simulated, for the whole seed.
"Never" means not within the 30 s that a seed allows for recovery.

| seed | cause | fix | before | after |
|---|---|---|---|---|
| `loads` 671,698,468 | The router's quota was 107 kB/s, and the writes were faster. As shipped it is 64 MB/s, which a bulk load can also outrun | Each live byte earns the replay two. Each appended byte earns a journal one for each router | never | passes |
| `loads` 286,173,569 | A full journal got room only after three timers in a row: storage's flush, its report, and the sequencer's notice. It took one commit in 880 ms | Each of the three now follows at once from the one before | never | 6.0 s |
| `loads` 1,405,615,693 | Two laggards were each inside an epoch that was larger than the replay's memory. Each evicted the other's chunk, which was merged again for every batch | No chunk is begun while those that are being read fill half of the memory | never | 12.9 s |
| `loads` 708,888,716 | One replica took the stream at two thirds of its rate. It needed 27 s to fall behind by the 10 s that the journals keep | The limit now also counts the time since the replica last kept up | 37.6 s | 24.2 s |
| `migrations` 1,337,910,562 | A statement that gave way in a lock cycle waited for the row, won it, and gave it back to the next rival, 32 times | It keeps a row that it has waited for twice | never | 5.3 s |
| `loads` 963,463,436 | Expired leases were looked for in the first page of a scan. A page ends with its range, and placement had split one among the leases | The scan goes on. So does the one for retired storage, which had the same flaw | never | own test |

A fix sends its seed down another path, so a pass proves little. The first, third and last have tests of their own, in the router's stories and in `session`'s `loads.rs`.
Without its fix, the first has 62 of 2,500 sales where it should have all, and the third replays 6.1 MB for two epochs of 1.1.

## Options for a replica that loses ground

| option | verdict |
|---|---|
| Slow the writers | No. That one laggard holds nobody back is the point of the design |
| No quota at all | Not tried. After a restart of everything, replay would compete with commits without any bound |
| Skip to the present whenever the lag grows | Unsafe if the replica decides alone. Should all three skip, none has the rows that the others need. Only the sequencer knows that two are durable |
| Estimate whether it gains | One noisy report would trim its history for good |
| **Bound the time that it may be behind** | Built. It needs no new constant |

Our first guess was that trimming alone would cure it. But in the first seed two replicas were behind, so nothing could be trimmed, and only a faster replay helped.

## Three stalls that storms found later

**A laggard that could not hear starved the others.** No chunk is begun while large ones are being read, and a chunk counted as being read whenever we sent from it. A storage node behind a one-way partition
opened one session after another, and was sent the same first batch for ever (storm 2,280 at 3544bd9). A reader now counts only once it has said that a batch arrived. With that change the seed runs the same up to
the stall, and passes. We did not manage to provoke it in a story, so only the storms guard it.

**A tail lost its credit.** Slices from a journal to a router were lost, and the twin made up for their entries. So the router saw no gap and kept its session, while the journal counted
those bytes against it for ever. Once the twin died, nothing was committed again (storm 2,912,968,128). A session now notices a gap among its own slices.

**A slot and a dead node waited for each other.** A dead storage node stays listed while a slot may need its row log. The live replicas had trimmed theirs past the slot, so the reader
waited for the dead one, and the slot never moved: about one storm in 1,000. A reader that is told that it has outrun the log's bounds now gives up on silent nodes that are being drained.
If every holder of the log is destroyed instead, it still waits, until an operator drops the slot.

## What is left

A load fails again and again if renewals of its lease wait for room in a full journal for longer than the lease (`loads` 2,694,717,501, with a lease of 200 ms).

A replica that is slower than even the live stream falls behind again after each skip. It cannot do its share of the work, and `status` shows it.
One that hovers a few seconds behind is now [told to skip](bugs/a-laggard-hovered-for-good.md).
