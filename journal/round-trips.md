# On separate machines, a checkout is its round trips

## The problem

The first sale on 15 machines ran 9,700 commits/s flat out, and missed the 100 ms limit at *every* rate that
we tried, down to 3,000. Nothing was busy. So we timed each stage at the gateway
(`gateway_wait_microseconds_total`), and watched the machines.

- A round trip between two of them took 1.5 ms when idle and 2 to 6 ms under load. One in ten took 4 to 13 ms.
- Their hosts withheld up to half of a machine's processor time, for seconds, now from this one and now from that.
- The network runs through a tunnel on the machine's own cores. It used about 1.5 cores at 35,000 packets a
  second each way, and most of that is single threads.

A checkout made 12.5 round trips one after another, and a refund 15.5:

| stage | round trips | mean wait at 4,000 commits/s, ms |
|---|---|---|
| snapshot: gateway, router, sequencer, and back | 2 | 5.9 |
| seats, wallet, the order's key, inventory | 4 × 1 | 4 × 3.4 |
| claim of the seats | 1 | 3.2 |
| check | 1 | 3.4 |
| journal, router, sequencer, router, gateway, with two syncs | 4.5 | 14.5 |

The p99 was about 2.2 times the median in nearly every run, because a slow machine is slow at all of these. So
the only handle on the p99 is the number of them.

## What we did

1. **The claim travels beside the read** ([claims](claims.md)). One less for a checkout, three for a refund.
2. **Reading ahead.** A later statement's key is often made of an earlier statement's parameters. A gateway
   learns such habits from one transaction in sixteen, and fetches those rows beside the earlier statement's
   own, at the same snapshot. It knows nothing of any schema. Two less for a checkout, one for a refund.
   (It later learned to [follow a row](hand-overs.md#following-a-row).)
3. **Passing over a replica that is slower than most**, and hedging after three times the usual latency. The
   fixed 10 ms had sent a quarter of all reads twice on a crowded machine, which crowded it more.
4. **Half as many gateway threads as cores.** Fewer threads send fuller packets and leave room for the tunnel.

Peak on 15 machines with 48 cores, alternately, on fresh data. Each cell is commit p50 / p99 in ms. The third
round was lost to a slip in the script that drove it, so there are two runs of each, not three.

| build | 4,000 commits/s | 6,000 commits/s |
|---|---|---|
| with 1 | 54 / 187, 45 / 96 | 69 / 265, 45 / 100 |
| with 1, 2 and 3 | 37 / 116, 29 / 147 | 44 / 95, 38 / 161 |
| with all four | 32 / 78, 38 / 88 | 33 / 68, 48 / 124 |

The median fell by about a third. The p99s overlap, since they mostly tell how the hosts were behaving.

## Wrong guesses

- **That it was our scheduling or TCP's.** Running at idle priority, so that the tunnel always came first, gave
  52 / 139 against 62 / 124. Reno in place of BBR gave 69 / 153.
- **That a router needs two cores.** It used a sixth of one. But its packets made it the busiest machine, and
  the host froze it for up to 20 ms at a time, 7% of the time. Every request passes a router twice or more.
- **That comparing keys a word at a time would speed up the checker**, since `memcmp` was 12% of its profile.
  It went from 66, 58 and 63 µs a commit to 64, 54 and 62, which is noise. The time is cache misses. Dropped.

## Rejected on paper

- **Skipping the read before an insert.** A duplicate key would then fail at commit, not at the statement,
  and applications catch that error where PostgreSQL raises it.
- **Answering a hot counter's `UPDATE` from a cached value.** The commit would still be right, but the row
  count could be stale. Reading ahead hides the same round trip and is exact.
- **Gateways asking the sequencer directly.** It saves one round trip, and makes the sequencer's load grow with
  the number of gateways.

## What we would try next

**One connection for each pair of machines**, not of threads and processes. With 300 storage processes, nearly
every lookup is a packet of its own, and every cut is 300 more. On 29 machines that took 16.8 wake-ups of storage
for each commit, against 1 with six processes, and a lookup took 6.5 ms and not 3.4. A switch on each machine, with
each gateway machine keeping to one replica of each range, should cut the packets by 4 to 10 times.

That became [the switch](the-switch.md). Then half a round trip twice over, by having followers tell routers directly what
they have made durable. That was [kept for the sequencer, and not for the journals](fewer-hops.md).
