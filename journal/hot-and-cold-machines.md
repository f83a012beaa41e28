# Hot and cold machines

**The problem.** 3 TB needs the disks of 150 machines. With so many, [every wait doubled](small-trials-for-0.5.md) even when they were empty, because gateways' and routers' machines passed their knee of about 35,000 packets a second.
**The decision.** Storage has two tiers. Placement keeps small tables on a few hot machines. A new order's key is looked up early, through a hot store, and its checker vouches for the answer.
**The number.** In the simulator, a buying gateway at the target has 14,800 packets a second, from 38,400, and the commits' p99 is no worse. No real machine has run it yet.

## What each step gains

`contention --ordinary-role --gateways 58 --buyers 23 --rate 150000 --reads 1500000 --scale 30 --clients 100000 --seconds 2 --cold-machines 129`, once each. Packets a second are those of the busiest machine of each kind, without TCP's acknowledgements.
The simulator has no knee, so the latencies show only that no step adds a wait.

| | buying gateway | … of which with storage | reading gateway | writers' hot store | cold store | router | commit p50 / p99, ms |
|---|--:|--:|--:|--:|--:|--:|---|
| All tables on 147 machines (`--no-tiers`) | 38,400 | | 12,700 | 12,600 | | 20,800 | 42.4 / 96 |
| Tiers | 24,100 | 18,500 | 8,000 | 12,700 | 6,100 | 16,700 | 42.4 / 95 |
| The key is looked up early, but directly | 25,000 | 19,100 | 7,900 | 12,600 | 6,400 | 16,800 | 42.4 / 93 |
| … and through a relay | **14,800** | 8,800 | 7,900 | 17,800 | 3,500 | 16,500 | 42.2 / 93 |

**Tiers alone are not enough.** Order ids are random, so a gateway's 6,500 new keys a second fall on 43 machines, 150 on each. No beat that a checkout can afford puts two of them in a packet. That is 12,000 packets a second, on a machine that has 28,000 without a history.

The model needed one change to show this. It simulates a thirtieth of the requests, which is right for a link that is busy in every round, and wrong for one that is mostly idle. So with `--cold-machines` each lookup counts thirty times, at random moments.

## Placement

| option | |
|---|---|
| Extra replicas of hot ranges on a few machines | A range has all tables of its bucket, so each replica would be 2.8 GB. Ranges have to be cut at tables' edges in any case |
| A class for each table, declared in SQL | It is not the default, and a restore or an ORM would not know of it |
| Decide for each range, by its reads | A sale would begin with everything in the wrong place. And 128 samples from each store say little about 1,500 ranges |
| **Decide for each table, by size first** | Small tables need no reads to qualify, so they are in place after a restore. Sums over 256 buckets are steady |
| Begin hot, and move out what grows | A restore would fill the hot disks in seconds. So new tables begin cold, and the small ones are copied once |

The machines' tiers are in the cluster file, since the topology knows nothing of cores. The tables' tiers are in the topology, as the ids at which the tier changes. No stored key changes.
A store measures a range's tables from RocksDB's estimates, by a search over their ids, and reads no rows. It is asked again only when the range's size has changed.

In placement's model, with 18 hot machines, 129 cold ones and a restore of 60 s, the small tables are hot when the restore ends. That copies 14.7 GB, which is their three replicas once. There are then 1,536 ranges, the machines still mirror each other in 49 trios, the fullest has 17.0 GB, and the sale moves nothing.

The model found two mistakes:

- **The index of orders was made hot in the restore's first second,** and left no room for the seats. Its growth had been measured over ten rounds, in nine of which it did not exist. A table must now have had rows for all ten.
- **No decision was made during a restore at all.** Placement waited until every range had a known size, and one had always just been split. It now remembers each bucket's last complete measurement.

Real processes found two more. Nine machines on loopback, three of them hot, were loaded with 300,000 past orders, with `--range-size 4`. The small tables were hot 19 s after the start.

- **The edge crept on by one id in every round of a sale,** and each step cut and moved 256 empty ranges. A gateway probes a range at its first key, which at an edge names the next id. That looked like an empty table with reads. Probes no longer count.
- **A table that was outgrowing the hot tier pushed out the seats,** a second before it left itself. Tables of over a quarter of the tier now come after all smaller ones.

## The new key

| option | |
|---|---|
| Skip the lookup | A duplicate must be reported by its `INSERT` |
| A filter of all keys on the hot machines | 2 GB for each copy, built by scanning 727 GB, and a second kind of replica. Not built |
| Keep the newest part of the table hot | It serves rising ids and not random ones. Not built |
| A relay, at the usual moment | It adds a round trip and a beat, about 4.5 ms, to the time for which the seats are held. Not run |
| **A relay, beside the first statement** | The answer is of the tentative snapshot. So when the real one has come, the key's checker is asked whether it has changed. That travels with the wallet's lookup |

The price is one more question to a checker for each checkout, which raised the messages to checkers from 6.3 to 7.0 for each commit. The busiest checker gets 1% more.
A refund learns its order from the seat, and holds a lock by then. So it goes straight to the cold machine, which is most of the 2,800 packets that a gateway still has with those.

**At first only three keys in four went through the relay.** A forecast is trusted if it is right four times in five, and a sixth of all checkouts end after their first statement. So trust came and went. An early lookup costs the gateway no packet, so it is now made if it is of use more often than not.

The scenario `tiers` checks this under faults. A row that is used without its checker's word, or with that word for the wrong epochs, fails two of its first six seeds.

## Readers

A fan's list of orders is a cold read. The cycle of 8 ms already batches those, and 7,900 packets a second leave a reading gateway far from its knee, so the cycle stays as it is.
Readers use all three replicas of a cold range, and not only the third. A cold machine has one store, and 3,500 lists a second would nearly fill its thread.

## Faults, on real processes

Three gateways sold 100 a second for 24 s on those nine machines, on three cores of a host with a load of over 200. The relays of one machine were frozen for 2 s, one was killed, and then a cold store was.
No request failed, all 2,600 acknowledged commits were found, and the audit and `verify` passed. 2,287 early rows were used, and 284 were looked up again. That is one run, whose load had been cut short before its index was built, so its latencies say nothing.

## Starved stores

On 99 real machines, a host that withheld 59% of its time still had a third of a calm one's traffic. A thread shuns such a machine for 3 s, and then needs 64 lookups there to find out again.
A machine's own lateness followed its stolen time well: about 100 µs when calm, 700 at 30% and 2,500 at 60%. So placement now grades storage machines by that, in the topology, and gateways choose their homes by the grades.

A starved machine of a trio then gets no reads, and one of the other two has all the writers. That may take it past its own knee, which only real machines can show. Ranges do not move off a starved machine, since its spells last from seconds to minutes.

**In the simulator it gains little.** This is `contention --ordinary-role --gateways 16 --buyers 8 --rate 50000 --reads 100000 --scale 100 --threads 1 --stores 36 --seconds 8 --bad-day --placement --starved-roles storage`, with seeds 1 and 2. `--starving-percent 1000` turns the grades off.

| | commit p50, ms | commit p99 | refusal p99 | read p99 | lookups for each commit |
|---|---|---|---|---|---|
| Without grades | 24.9, 25.8 | 55.7, 63.1 | 40.1, 44.2 | 44.9, 40.8 | 8.41, 8.38 |
| With them | 24.4, 25.2 | 51.4, 62.1 | 38.3, 45.6 | 44.7, 41.5 | 8.04, 8.14 |

Only the 3 to 4% fewer lookups are clear of the seeds' spread. The runs are short beside the two seconds that a grade takes, and only hosts that withhold over 37% get one there.

## What is left

- **Routers still send every cut to every cold machine.** That is 6,100 packets a second in the model, and about twice that with acknowledgements. Early lookups could do with an older epoch, so cold stores could take longer strides. Only a refund needs the newest.
- **A subscriber's idle cost is unchanged.**
- **A whole table is hot or cold.** A hot event in a table of seats that is too large for the tier is spread over cold machines, as before.
- **With fewer than three gateways there are no homes, and so no relays.**
