# Fewer and fuller threads

**The problem.** A commit of `peak` with its reads takes about 1,050 µs of processor time on one machine, and the aim is two thirds of that. A gateway's thread runs only three or four statements in a turn, so larger batches looked like the way.
**The decision.** Nothing was changed. Each way to larger batches that saved much processor time also cost throughput.
**The number.** The cheapest variant took 832 µs in place of 1,057, and made 7% fewer commits. The aim is missed.

## The method

One virtual machine of 32 cores ran nothing else. Each figure is the median of three runs of 5 s of pgbench's `peak`, on a fresh cluster with 300,000 accounts and 30 events.
There were 1,024 clients of an ordinary role, and the gateway had no cache, unless a row says otherwise. The variants of one table took turns on one binary from `make build`. Every audit was clean.

## Waiting for company

The binary was cba91532 with [switches for the variants](patches/a-forced-cycle.patch).

| variant | commits/s | µs a commit | the gateway's own code + kernel | its turns for a commit |
|---|--:|--:|---|--:|
| As it is, with 16 threads | 17,189 | 1,057 | 377 + 346 | 4.9 |
| Twice the [patience](the-beat.md) | 17,431 | 1,015 | 366 + 348 | 4.2 |
| Four times the patience, with `--beat 16 --nap 1500` | 14,858 | 1,023 | 372 + 339 | 2.7 |
| A thread naps after each batch, even if it has more work | 14,162 | 1,140 | 389 + 357 | 4.4 |
| … in a cycle of 0.5 ms | 12,020 | 1,201 | 416 + 390 | 4.0 |
| … of 1 ms | 9,177 | 1,216 | 368 + 405 | 3.8 |
| … and stores and checkers nap for 0.4 ms | 9,297 | 1,223 | 387 + 389 | 4.0 |
| Ten threads | 16,592 | 918 | 297 + 311 | 2.2 |
| Each thread kept to a core | 17,652 | 1,012 | 353 + 329 | 4.8 |
| Eight threads, each kept to a core, and those naps of stores and checkers | 16,037 | 832 | 241 + 282 | 1.9 |
| The allocators asked for huge pages. That they got them was not checked | 17,234 | 1,057 | 385 + 348 | 5.0 |
| `SCHED_BATCH` for all processes | 17,411 | 1,023 | 380 + 347 | 5.2 |

**Our guess was wrong: the number of turns is not what costs.** Four times the patience nearly halved them, and saved the gateway almost nothing. A forced cycle only slowed the closed loop, so that its batches grew no larger.
What saves time is a thread that seldom sleeps. Probably it keeps its core's caches, but this machine has no counters that could show that.

Twice the patience saved 4% here. It also doubles what a small closed loop may lose, which was not measured, so it was not kept.

## Keeping threads to few cores

Sessions cannot move between threads. But if the threads shared fewer cores while the load allows, a gateway might be as cheap as a small one, and still have its full capacity. We set the affinities from outside, on 76b9a580.

| variant | commits/s | µs a commit |
|---|--:|--:|
| As it is | 16,808 | 1,076 |
| 16 threads on any of ten cores | 15,050 | 1,051 |
| 16 threads, two on each of eight cores | 12,607 | 1,086 |
| Eight threads | 14,570 | 894 |
| … and all other processes on five cores | 14,144 | 844 |
| Ten threads, each kept to a core, and the others on five | 16,058 | 864 |
| 4,096 clients, 16 threads | 20,515 | 871 |
| 4,096 clients, ten threads | 17,719 | 826 |
| With the cache, 16 threads | 19,373 | 898 |
| With the cache, ten threads | 17,573 | 807 |

Sharing cores gained nothing. Here fewer threads took 5 to 17% less time for a commit, and made 9 to 14% fewer. In the first table, ten threads saved 13% and lost only 3%. With four times the clients, the 16 threads are nearly as cheap by themselves.
So a default of fewer threads would improve this figure, and serve fewer users. `--gateway-threads` remains for a machine that is shared with other work.

## Where it stands

With a million accounts and 100 events, a1a8e38c took 1,133, 1,163 and 1,255 µs, at 15,591, 14,390 and 12,934 commits a second. Its host withheld 10, 37 and 57 s during those runs and their neighbours.
Its recorded profile is that of 0.4.1, so every function that has changed since is compiled without one. What that costs has not been measured.

In the same runs, as an ordinary role across a slow network:

| round trips of | a read | a checkout | a call | a lone update | a hold |
|---|--:|--:|--:|--:|--:|
| da644a2b, as recorded earlier | 1.8 | 7.9 | 6.4 | 4.3 | 3.2 |
| a1a8e38c | 1.9, 1.9, 2.0 | 4.3, 4.3, 4.4 | 3.8, 3.4, 3.3 | 3.3, 3.3, 3.3 | 3.2, 3.2, 3.2 |

With round trips of 7 ms, the target's contention and a starved gateway, its writes had p99s of 86, 87 and 89 ms. da644a2b's were 137.
76b9a580 had 139, 134 and 145 although it had the pass, because no thread of the starved gateway asked often enough to earn one.
