# Five rules for overload

**Problem.** When storage was full, gateways sent it more. Each incident had left a special wait in `Reads::review`, and none of them bounded the sum.
**Decision.** One signal, one budget, one deadline and one pace, which [ARCHITECTURE.md](../ARCHITECTURE.md#overload) lists. The special waits are gone.
**The number.** Offered three times their capacity, stores answered 46% of their peak with 1.82 requests for each answer. With the rules they keep their peak, with 1.00.

All runs are on eight cores of a shared virtual machine, with six stores confined to one of them. Other work kept the remaining cores full, and **the same build's cost for a lookup varied twofold between runs.** So ratios within a run are sound, and rates between runs are not. Nothing here has been run on many machines.

## Rules 1 and 3: the signal and the budget

`tests/bugs/checkouts/an_overload_of_storage_ends_by_itself.py`, one run each:

| | peak, reads/s | under overload | requests for each answer | a bystander's longest wait |
|---|--:|--:|--:|--:|
| 0.5.0 | 9,270 | 4,263 | 1.82 | 1.38 s |
| With these two rules alone | 7,084 | 8,495 | 1.00 | 0.62 s |

`bench peak --rate 6000 --seconds 10 --connections 3000` on 4 million accounts and 320 events, after three slower sales, one run each:

| | requests for each answer | repeats | refusals by stores | mean lookup | commits/s, reads/s |
|---|--:|--:|--:|--:|---|
| 0.5.0 | 2.87 | 338,779 | 152,841 | 275 ms | not recorded |
| These two rules | 1.005 | 2,971 | 0 | 28 ms | 3,384, 28,528 |
| All five | 1.000 | 227 | 0 | 21 ms | 2,432, 14,032, on a slower host |

In the simulator, three stores that can answer 6,000 reads a second serve 4,000 clients who retry at once. Each row adds to the one before:

| | reads/s | requests for each answer | mean lookup |
|---|--:|--:|--:|
| The budget alone, as before an upgrade | 4,010 | 1.20 | 571 ms |
| Congestion halves the limiters | 3,743 | 1.04 | 75 ms |
| The shortest queue, while the chosen replica is congested | 4,008 | 1.04 | 71 ms |
| The same for a second after a range was full, and no penalty for `Busy` | 5,173 | 1.03 | 57 ms |

These include the first second, in which every thread sends its whole crowd to one replica. Without it the last row is above 5,400.

**Wrong guess: that a short queue is enough.** It bought latency, and left a third of the capacity idle. All threads chose by the same old latencies, so they ran from replica to replica together.

| option | why not |
|---|---|
| The gateway infers congestion from latency | It needs no new message, but takes a slow network or its own full thread for congestion |
| Any congested replica slows admission | One laggard would slow everybody. It counts only if no replica of the range has time |
| Permits count in full for ever | 256 long reports, or any wait that forgot to stand aside, would shut a thread. Overdue permits leave a sixteenth of the least room, which successes widen |
| Every repeat costs a token | A dump of a range that has moved is refused three times for each page, and would crawl. So `Elsewhere` is free the first time, and a repeat that was needed is refunded |
| A deadline as an epoch | It would count the time on the way, but a gateway that is behind its stream would have all its reads dropped |

What went from `Reads::review`: the wait for queued pages, the wait while lookups are held, `overload_wait`, and the fixed wait for a busy replica. One rule is left. A replica may be silent for the usual timeout, and has ten times as long if it answers others.
**No constant for a duration went, and five came:** `LONG_WAIT`, `STANDING_TIME`, `LONGEST_COUNTED`, `MACHINES_REST`, and the store's word, which holds for `STALL`. The old waits were products of `CROWDED_TIMEOUT` and of settings that have other uses.

## Rules 2 and 4: deadlines and turns

These were measured only in the simulator, whose stores now take time for each read. On real processes rule 1 keeps queues so short that no read was shed.

- **Holders of locks first.** The first design let a holder pass only those who had come within 100 ms. Behind a crowd it then waited 382 ms, since a deep queue is older than that. With three turns in four it waits for the turn under way, which was 205 ms.
- **A read that waits for one large epoch** at first counted as congestion. A story of storage showed it. Fewer readers would not shorten that wait.
- **A turn's reads** are fitted to 20 ms, down to 128. That stops while the stream is behind, or a load would starve the readers in turn.

## Rule 5 and the cold start

The reads' p99 in ms, in the first sale after `generate`. Each figure is one run:

| commits/s | 0.5.0 | rules 1 and 3 | all five, with the first floor | as they are |
|---|---|---|---|---|
| 1,000, at once | 3,482, 3,338, 5,980, 4,751, 3,052 | 10,199 | 239, 5,980, 8,724, 5,693 | 1,751, 1,172, 543, 466 |
| 800, at once | 4,588, 3,420 | | 3,113, 8,724 | |
| After 20 idle seconds | 4,588, at 800 | | 404, at 800 | 48, at 1,000, and 17 in the next sale |

- **A sale that opens in the second after a load is served, but is not like a warm one,** whose p99 was 13 and 51 ms. A lookup that misses costs 90 to 140 µs with the host's mood, and the one core has 100 for each. Half of that is RocksDB and Zstandard, with no function above 6%. A miss has to get cheaper.
- **Short queues have a price there.** In one run without the halving of the limiters, the reads' p99 was 681 ms, but a lookup took 66 ms in place of 22, and the median commit 134 in place of 53. Without the choice of the shortest queue it was 1,772, which is no different, since these stores share one core.
- **Rule 1 alone made it worse.** It held back the readers, and the wide fills took the time that they left.
- **The first floor was too high.** Fills still took 15% of a full core. Now unasked ones stop while a store is short of time, and the others rest four times as long.
- A fill now builds whole blocks, where it inserted row by row. That was not measured by itself.

One of four storage machines with three stores each is lost during a sale of 700 commits a second, on two cores. The copies took 8.2 s with 0.5.0 and 6.7 s with the rules, and the reads' p99 over the whole sale, with its cold start, was 296 and 34 ms. That is one run each, with 80 MB to copy, so it shows only that yielding does not slow a small repair.

The signal for background work is the thread's wait in the kernel's run queue, which all stores of a machine share. A budget of bytes for the machine was not built: on 32 machines the copies took 45 s, far below their limit of bytes.

## The mutants

Nine were planted, and their tests caught them. A tenth, which only sent `TooOld` in place of `Busy`, survived: a read is shed when its time is over, so its gateway has given up before all three replicas have said so. That mutant now has the store take the old path, which the test sees in the store's count.
It has not been planted in that form, and nor have the two that unit tests are to catch, or the rewritten one of fills.

## Not done

- Requests for locks carry no time, and void attempts do not draw on the budget. Journals and routers give no signal.
- A transaction at a checker's window still waits without a limit, and the throttle for lagging storage still holds commits that have their locks.
- Compaction yields only by its priority.
- A buyer by `SKIP LOCKED` still costs more the more there are. After a stall that sale now makes 961 commits a second of 1,200, where it made 130, but one gateway still ran short of memory.
