# A gateway's packets

**The problem.** A buying gateway's machine had 26,000 to 31,000 packets a second, and a router's 30,000, where waits double at about 35,000. Nobody had counted them by peer, or counted TCP's bare acknowledgements at all.
**The decision.** The fleet's sampler reads the kernel's counts for each connection. Three kinds of packets served nobody, and are gone: probes of strange journals, the stream of a table that nobody read, and the balancer's handshakes.
**The number.** On the next cluster a buyer had 23,400 in place of 26,000, and a router 25,700 in place of 29,700. We had expected twice that gain.

## The account

These are packets a second, in and out, at the mean host of its kind among 99, at 110,000 commits a second on a bad day. The build was 4b4d3a08. In brackets are the bare acknowledgements among them.

| peer | what they carry | a buying gateway | a reading one | an idle one |
|---|---|--:|--:|--:|
| Storage | Lookups | 8,960 (1,450) | 4,110 (730) | 350 |
| Checkers | Locks and checks | 3,540 (520) | 120 | 0 |
| Other gateways | Probes of their journals, appends there, steering's probes and reports | 3,460 (800) | 1,270 (370) | 1,300 |
| Routers | The journal's slices, the threads' streams, the cache's stream, relayed snapshots | 3,330 (760) | 1,480 (350) | 1,100 |
| Journals' followers | Raft | 2,170 (470) | 250 | 160 |
| The sequencer | Snapshots and cuts | 1,310 (260) | 260 | 110 |
| No lasting connection | The benchmark's questions for weights, by subtraction | 2,900 | 2,000 | 2,300 |
| All | | 25,960 | 9,750 | 5,430 |

The idle one is a single host whose weight was nil. Hardly a packet was sent twice.

## What was removed

| what | why it was there | now |
|---|---|---|
| Probes of strange journals, about 2,700 at a buyer | A thread searched while either of its two journals cost over 10 ms, and on a bad day all do. Each of six threads asked two random ones 40 times a second. That also had every idle journal make empty batches | Four eager searches in 2.5 s, and then one stranger in 250 ms. All threads ask the same at the same moment, and prefer the same journal elsewhere |
| The stream of a quiet table, 600 batches and their acknowledgements at *every* gateway | The benchmark's parts meet in a table between rounds. A quiet table stayed in the cache for minutes after two reads, and each of three shards sent it every cut. That was 35,000 of the routers' 136,000 batches | Each gateway beyond the fourth asks for eight more reads in a minute. Among 58, a table goes about 3 s after its last read |
| Trials of the sale's tables in the caches: 40,000 changes and 100,000 fetched rows a second in all, for 7 hits | A ban lasted 3 s at first, and a gateway's next turn came after 16 | Each gateway beyond the fourth lengthens a ban by half, up to ten minutes. Among 58 the first lasts 90 s |
| A new connection for each question about a weight, about 2,300 at every gateway | Every part of the benchmark asks every gateway twice a second | It keeps a connection for the 3 s that a gateway allows. That is about four packets for a question in place of ten |

The last is the benchmark's own, since a real balancer asks each gateway once. A part now asks its own gateway every 250 ms, as the HAProxy files do, in place of every 500.

## The next run

c25561f2 made 109,700 commits a second with 81 gateways, on other hosts. It also has a shorter tick, other relays and another placement, so no row shows one change alone.

| packets a second | before | after |
|---|--:|--:|
| A buyer, in all | 25,960 | 23,390 |
| … with other gateways | 3,460 | 2,810 |
| … with no lasting connection | 2,900 | 3,300 |
| Any other gateway, in all. More of them are now idle | 9,750 | 7,100 |
| … with data from routers | 745 | 160 |
| … with no lasting connection | 2,000 | 1,760 |
| A router, in all | 29,660 | 25,750 |
| … with data to gateways | 7,450 | 2,630 |
| Rows that all caches fetched | 102,000 | 27,000 |

**The caches' streams went as expected. The other two savings are not shown.** Much of the traffic between gateways must be appends and not probes, and there are now more gateways without a journal.
There are also 40% more parts to ask for weights. And the count by subtraction takes in every connection that lasts under the sampler's 4 s.

## Bare acknowledgements: not removed

They are 15% of all packets. Linux acknowledges the second small packet that nothing has answered, once the reader has emptied the socket. Reading with `MSG_PEEK`, and discarding later, avoids that.
But it also acknowledges whenever more bytes are owed than the largest recent packet had. These are acknowledgements for each packet of a one-way stream of 400 a second, on loopback:

| packets of | plain | `TCP_QUICKACK` off, as we have it | discarding at every fourth read | … every eighth |
|---|--:|--:|--:|--:|
| 40 to 90 bytes | 1.00 | 0.50 | 0.25 | 0.13 |
| 300 to 1,500 bytes | 1.00 | 0.50 | 0.45 | 0.44 |

Slices and batches are of the second kind. And BBR, which these machines use, at times allows only four packets in flight, so a sender might wait 40 ms for the acknowledgement that we had saved.

## What is left

- **A buyer's lookups go to about twelve storage machines,** where its homes are six. It leaves those that are starved.
- **A journal's leader sends each follower two packets for a batch,** the entries and then word of its own sync. The second draws a bare acknowledgement, so the two are 45% of Raft's packets.
- **Appends from gateways without a journal** land on the calmest buyers, at a packet each. One such machine had 6,100 packets a second to and from other gateways.

## Processor time: nothing changed

On 36 real machines, 76b9a580 had these single seconds, with the load generator and the tunnel on the same eight cores:

| | busy | the gateway | the generator | journals | the switch | outside processes |
|---|--:|--:|--:|--:|--:|--:|
| 9,400 commits a second | 70% | 2.76 cores | 0.82 | 0.50 | 0.22 | 1.26 |
| 66,000 reads a second | 40% | 2.04 | 0.77 | 0.05 | 0.18 | 0.19 |

The aim is 9,400 commits or 92,000 reads under 65%. So commits miss it. On the bad day, 47 seconds at that rate were 77% busy. Reads would take 56% in proportion, but that was not measured.

A profile of 4b4d3a08 on one machine is flat. A buying gateway spends 66% in its own code, where no function but a future's `poll` passes 3%, and about 22% on going to sleep and waking others. A reading one spends 54% and 23%.
That buyer's threads woke 24,000 times a second on the real machines, and each time waited 77 µs for their core. [Gathering](gathering-on-calm-gateways.md) makes fewer and busier gateways, which [are cheaper](fewer-and-fuller-threads.md). That was not measured.
