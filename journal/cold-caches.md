# Cold caches

**Problem.** A gateway's machine is what fills first on shared hosts, and a statement cost its thread 35 µs in our own code, with no function above 3%.
**Decision.** Treat it as cache misses. Reuse the blocks that were freed last, prefetch a session's memory when it wakes, and train the optimised build on other applications.
**The number.** The first two take 7% off a gateway's processor time on separate machines, and the third about 10%. None of it changes which hosts are starved, and that still decides the p99.

## How we knew

The same build, with one worker thread, took this long in its own code for each commit of `peak`. A commit is 17 statements.

| commits/s | connections | µs |
|--:|--:|--:|
| 100 | 640 | 1,392 |
| 400 | 640 | 766 |
| 900 | 640 | 513 |
| 900 | 128 | 361 |

The work is the same in each row. What differs is how much of the code and of the sessions is still in the processor's caches. A thread that has slept wakes on
another core, or on one that other tenants have used. Nine hundred functions had samples, and the busiest hundred had little more than half of them.

These machines have no hardware counters, and their speed changes by the minute. So each comparison below is paired. On one machine, the three gateways of one cluster ran
different variants at the same moment, which resolves 2%. On separate machines (four gateways of eight cores, 6,400 commits/s), every process changed variant every two seconds.

## The options

| | own code, on one machine | a gateway's cores, on separate machines | |
|---|--:|--:|---|
| The block that was freed last is the next to be used | −2 to −5% | −3% | kept |
| Prefetch the session when it wakes | −3 to −5% | −4% | kept |
| Both | −7 to −13% | −6%, −8% | |
| Link-time optimisation of the whole program | −3 to −8% | | No: it takes 8 minutes on one core |
| `make dist`, trained on seven other applications | −18, −21% | −10% (separate runs) | kept, and not the default |
| Huge pages for the heap | −4 to −6% | nothing seen | No: the [first touch stalls](processor-time.md) |
| Huge pages for the code as well | no more | | The host's pages are probably small |
| A worker looks at its sockets at most every 0.5 ms, or 1 ms | −3% | 0, −5% | No: commit p50 rose from 22 ms to 25 and 26 |
| Storage likewise, every 0.7 ms | | 0 | |
| All of a turn's replies are written together | | 0 | |
| A worker spins for 100 µs before it sleeps | | +27% | No latency gained either |
| Three workers in place of six | | −8% (separate runs) | No: it leaves no room for a surge |

A quicker thread sleeps more often, and each sleep costs the kernel something. So at a third of its capacity, a worker's whole time fell by only 3% where its own code fell by 7.

`make dist` used to train on the on-sale itself, which made its figures worthless as a guide to any other application. It now leaves the on-sale out.

## The driver's own tasks

[Fewer wake-ups](fewer-wake-ups.md) had the driver run its links' tasks itself, and measured that only together with other changes. Here one or two of the three gateways left them to Tokio instead, with their threads
about 75% busy. Mean waits in ms at the second gateway, in two runs each:

| | claim | journal | lookup |
|---|---|---|---|
| The driver's own tasks | 3.7, 3.7 | 4.1, 4.2 | 2.5, 2.7 |
| Tokio's | 7.0, 5.5 | 7.3, 5.8 | 3.6, 2.9 |

The third gateway agreed. So they stay.

## Wrong guesses

- **That the load generator's way of taking its connections in turn was most of it.** With 64 connections in place of 640, at 400 commits/s, our code took only 18% less.
- **That another allocator had already ruled this out.** jemalloc also hands out the newest block first, and gained nothing in version 0.2. That comparison resolved only 5%.
- **That a starved gateway is short of a little processor time.** One whose host withheld 55% was left 2.6 of its 8 cores, and the echo's p99 doubled with it. A tenth less work does not save it.

## Not tried

A separate short path for statements that read one row. It would touch a fraction of the code, and be a second executor to keep right.
