# Where a round trip goes on a wide cluster

## The problem

On 104 machines every round trip had taken 15 ms, at any load, and we did not know whose fault that was. So we ran a plain UDP
echo beside the sale, and had every process change its settings by the clock, every three seconds. Hosts drift by more in a minute
than any setting changes, so only such interleaved figures can be compared. Each is a median over the seconds of one run.

## The switch did not know that it was over its budget

On 91 machines at 90,000 commits/s, the *echo* to a checker's machine took 7 to 9 ms, against 2.3 when idle. The machine's tunnel was
full, at 85,000 packets a second. Yet its switch left no gap at all. It counted its reads and took them for packets, and the longer
packets queue, the more of them one read gets. The signal vanished just when it was needed.

| the gap on a trunk | most packets/s | echo, ms | check, ms | commit p50 / p99 | seconds |
|---|--:|--:|--:|--:|--:|
| by reads, within 32,000 (as it was) | 82,000 | 9.8 | 19.2 | 106 / 268 | 3 |
| always 1 ms | 59,000 | 8.8 | 17.0 | 103 / 326 | 4 |
| always 2 ms | 44,000 | 6.6 | 14.3 | 103 / 245 | 3 |
| as long as its packets are late (`db09250`) | 47,000 | 5.9 | 14.1 | 95 / 237 | 3 |
| two or four times that | 43,000 to 49,000 | 5.6, 5.2 | 17.0, 14.7 | 106 / 218, 96 / 229 | 3, 3 |

The echo is the mean over all six checker machines, starved ones included. Of the calm ones, three that an earlier round had happened to
hold to 36,000 packets answered in 2.3 to 2.5 ms. On ten machines, 60,000 had been no trouble.

Following lateness needs no budget, which is attractive. But it takes a host's jitter for a queue. At 15,000 commits/s, with nothing
full, the median gap was still 1.3 ms, and a commit crosses some eighteen trunks. So we kept the budget and mended the count: each packet
now ends with a cell that says so. The budget is 42,000, in and out together, and `run --packets` changes it.

## A fifth of the machines are starved

What was left is the hosts'. The median machine had 6% of its time stolen, and about one in five had 15 to 50%, for minutes at a time.
An echo from such a machine took 3 to 15 ms longer. Gateways already went around slow storage and journals, which is why a lookup took
4.5 ms while a check took 10 and a snapshot 16. Nothing went around a router, a checker or the sequencer's leader that was merely slow.
Now subscribers [go around such a router](slow-routers.md), and placement [moves the other two](starved-machines.md).

## Cores of their own

Ten machines, 13,000 commits/s. Pinning the gateways' threads, the switches, routers, checkers and sequencers to a core each:

| commit p50 / p99, ms | free | pinned | seconds of each |
|---|--:|--:|--:|
| among busy hosts | 49 / 98 | 41 / 86 | 5 |
| among calm hosts | 39 / 66 | 37 / 62 | 16 |
| 91 machines, with the tunnels full | 87 / 179 | 93 / 179 | 6 |

Gateways' machines had the longest waits for a core, so `run --pin` does it for those threads and the switch. It is not the default,
because two clusters on one machine would choose the same cores.

## What did not help

- **Keeping idle cores awake**, by spinning at the lowest priority: p50 57 with four such cores and 65 with eight, against 49.
- **Real-time priority** for switches, routers, journals and the sequencer: 75. A journal's answer took three times as long. We did not find out why.
- **Short scheduler slices**, **Reno** in place of BBR, and **half the budget of local writes**: no difference.
- **Sending replies a fixed time after the requests came**, so that they wait for less of a gap. It was tried while the gap was wrongly
  near zero, so that told us nothing.

## Afterwards

With all those changes, 67 machines at 25,000 commits/s had no machine above 54,000 packets a second, and a check took 9 ms. On 91 it had taken 13 at 29,000. A snapshot
was no quicker, at 18 ms, and no rate held the limit. The hosts differed, so that proves little. On seven machines in turns, the old build had a commit p50 / p99 of 42 / 82 ms in one run,
and the new 37 / 64, 43 / 74, 38 / 68 and 37 / 76. Three more runs of the old one were lost to a slip in our script. On three machines the new one was *worse* in all three
turns, at a p99 of 70 to 78 against 48 to 66, but it had been compiled incrementally and the old one had not.

Choosing the machines did more than any of it. The calmer 37 of the same 67 had a median of 40 ms at that rate, against 71.
