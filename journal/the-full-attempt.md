# The full attempt

## The questions for real machines

1. **Which settings and which layout give the shortest p99 with 48 journals and 300 subscribers?** In [the second wide run](the-wide-run.md#the-second-wide-run) the four-core machines of routers and followers were 60% busy,
   and seventeen of eighteen gateways bought at some time. `--pin`, `--beat 0`, `--fixed-pools` and `--packets` were never tried there. The smallest cluster that can tell is that one, with eight cores for every machine.
2. **Does the target hold on the 99 machines of its design, and if not, what does?** And how does the rate follow the cores?
3. **On such a cluster, under load, do a loss of power, a cut and the death of the sequencer's leader keep the promises, with the p99 back within 5 s?** And does the rush tell its fans within 100 ms?

One machine can answer none of them. 500 processes on 32 cores only wait for each other, and it has no wire, no starved hosts and no way to lose power.
