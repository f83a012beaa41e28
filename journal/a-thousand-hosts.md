# A thousand hosts

**The problem.** Several costs grew with the square of the hosts. Above all, each change sent the whole topology to every process, between two cuts.
**The decision.** A cut carries the difference from the version before, and so does every message to somebody who has that version.
**The number.** Among 1,000 hosts, the largest message that carries a repair is 996 bytes, where the whole is 20,905.

## Differences

A difference has the nodes and ranges that changed, and all the rest, which is small. It is applied only to the version just before its own. Each process remembers the last eight by which it came to
its topology, so a router or the sequencer can pass them on. Whoever is further behind is sent the whole.

| option | |
|---|---|
| Compress the whole | A constant factor, and every router would still encode it for each subscriber |
| Send each process only what concerns it | Gateways and placement need all of it, and there would be many kinds of topology. Not built |
| Differences, by comparing two versions | Whoever proposes a topology need not know of them. We took this |

## What else grew with the square

| | was | is |
|---|---|---|
| `init`, and a new machine's `run` | Asked three ports of every machine for the topology | Ask the sequencer's machines and sixteen others |
| Each supervisor | Asked the sequencer's replicas five times a second | All of them together ask each replica about 500 times a second at most |
| Each journal replica | Counted all the nodes in every turn, to space its batches | Does so when the topology changes |

Two squares remain. Each process keeps the whole topology, and copies it at each change. And each gateway's machine has a connection to a third of the storage machines.

## In the simulator

`thousand_hosts`, which is part of `make test`, starts 1,000 hosts in the target's proportions, commits all over the key space, and cuts one host's power. `status` must name it within 2 s of simulated time,
commits must go on, its range must be repaired, and no cut or update may be a tenth of the topology's size.

## With real processes

`benchmarks/many-hosts` runs a supervisor, a switch and a role for each host, on loopback.

One run of `b8e1cee` with 1,000 hosts, 3,000 processes, on one machine with 32 cores:

| | cores | memory | commits/s | commit p50 / p99, ms | `status`, three times |
|---|--:|--:|--:|---|---|
| starting, for 11 s | 15.5 | 20 GB | | | |
| idle | 10.3 | 20 GB | | | 0.39, 0.28, 0.26 s |
| peak | 23.9 | 23 GB | 101 of 100 offered | 84 / 312 | |
| peak, while two hosts fall silent | 23.1 | 26 GB | 102 | 52 / 186 | 1.57, 1.38, 1.49 s, naming both |
| after the repair | | | | | 1.12, 1.11, 1.12 s, healthy |

The two hosts had a checker's seat and a range. No request failed. One second of those answers is the wait for a silent process.

The rate is so low because each cut wakes every subscriber and its switch, whatever it holds. That is little for each of a thousand machines, and nearly all that one machine has.
On six crowded cores, 250 hosts did not keep up with 50 commits a second: requests took seconds and timed out, and one `status` took 2.7 s.
