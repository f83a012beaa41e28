# Where the time goes

## The questions for real machines

One machine can answer none of these. It has no wire, no limit on packets and no starved hosts.

1. **Where does the time go at the target's rate, now that the pass and the readers' own replica are in?** The smallest cluster that has made that rate has 99 machines of 8 cores.
2. **Does half the tick gain there, or do its packets cost more?** The settings take turns within one sale, so that all meet the same hosts.
3. **What do a loss of power, a cut and the death of the sequencer's leader cost at that rate?**
