# Attacking the switch

**Problem.** A machine's switch carries all that its nodes say to other machines, and the simulator never runs it.
So an independent review read it, fuzzed it, and broke it under load. Everything here ran on one shared
32-core machine at a load average of 120 to 180. Verdicts and counts do not depend on that, and times are rough.

## What was wrong

| finding | how we knew | what we did | afterwards |
|---|---|---|---|
| The switch was a thread of the supervisor, so a stopped supervisor cut its machine off | The fault test stops a supervisor to keep a killed child down. Killing one storage process gave gaps of 3,785 ms at the median | The switch is a process of its own, and is restarted. The test is unchanged, and its flurries now hit switches too | 160 ms, from the same seed. The worst was 1,678 ms, in 13 s for which the host held up every gateway |
| A peer that opened one of our own circuit numbers made a line's task panic, unnoticed | The new fuzzer of cells | Such a line is dropped, and a panic ends the switch | No panic |
| A node panicked if a number was opened while an old circuit still had it. A new line numbers afresh, so that needed no liar | The fuzzer, for the panic. Reading, for the new line | Each connection has its own table of circuits | No panic |
| Each refusal of another user's call slept for 100 ms, ahead of our own nodes | After 200 calls as `nobody`, restarting the machine's processes took 21 s | No sleep | 1 s |
| Credit waited out the gap, so a busy switch held a circuit to one window for each gap | 60 MiB at the widest gap: 44, 45 and 54 MB/s | Credit goes at once. It is as rare as a full packet | 197, 213 and 239 MB/s. With no gap, 160 to 295 before and after |
| A blocked line's attempts counted against the budget | Reading | They do not | Not measured |
| Two switches that dialled at once kept both trunks, and could send twice the packets | After a partition we saw seven trunks to four machines | The greeting says which switch calls, so the two agree on one connection before any cell crosses | One trunk, and none lost, in a test of such calls |
| With four gateways, two had the same home replica | It served 48% of the reads | Gateways that are left over have no home, unless there are many | 38% at the busiest, in one run |

For the first we could have changed the test. But a supervisor also saves files and serves the console, and
nothing that it does should be able to stop the traffic.

## What held

- **Failover.** The same kills, restarts, freezes, power-offs and cuts of one process or machine, side by side from one seed.
  No promise was broken in either.

  | | faults | worst gap in ms: commits, reads | operations |
  |---|---|---|---|
  | through switches | 75 | 699, 540 | 148,547 |
  | direct connections | 77 | 715, 417 | 216,632 |

  So failover is much the same, but on five starved machines the two extra hops cost twelve waiting clients a third of their work.
- **Other faults.** 37 more at 0c3d24a, with disks, long outages and two flurries, beside the on-sale: no promise broken, and a clean audit.
  One machine's loss of a fifth of its packets stopped commits for 1.4 s, as it did before.
- **Memory.** With all a machine's nodes frozen for 20 s at 300 commits/s, its switch held 1.1 MB for them. With a switch
  frozen for as long, the others held nothing to speak of.
- **Another cluster** on a switch's port is refused, and the warning names the host.

## What is left

- A circuit carries 256 KiB for each round trip. That is about 85 MB/s at 3 ms, and would be 3 MB/s between regions.
- A line writes at least 250 times a second if it has something to say. So a machine with more busy peers than a 250th of its
  budget sits at the widest gap, and asks it of all of them.
- A switch hears of a new gap only when the other has something to say to it.
