# Giving up version 8

0.4.1 could run beside 0.4.0, so about 25 places asked whether the cluster had reached version 9. Several were on the commit path, where each meant a second protocol
that the simulator never ran. **They are deleted, and the oldest version is 9.** The price is one stop and start for a cluster that skips 0.4.1 or has not finished its upgrade.

A stored version is lifted when it is decoded, as that of format 7 already was. So the version says what may be written, and not what has been.
`upgrade` finds old SQL by the rules that each object carries, and skips no step for a lifted cluster.

## What lifting alone would have got wrong

These were found by reading, before any test.

| trap | remedy |
|---|---|
| 0.4.1 knows version 9, so at version 8 its greeting shares a protocol with ours. The releases would have met, and each would have read the same topology as another version | A node's greeting begins at its cluster's version, and one that begins below 9 is refused. Tools and switches of 0.4.1 always begin at 8, so they are exempt |
| `run` waited only for the sequencer's machines, and would have converted its directory beside any other | It also calls one node of each machine |
| The files of a backup were labelled with at least the oldest version. An upgraded standby would have written a seal that its primary of 0.4.0 cannot read, and that would have gone on committing | The least label stays 8 |
| A rise to 9 was listed as a start, so that a continuous backup notices a copy from before it | Nothing. The first start of a lifted cluster is a cold one, which is listed |

`run` waits instead of ending, since an operator who restarts one machine after another then arrives at a whole stop and start. A machine that is cut off cannot be asked.
It is refused when it returns, until it has the new binary.

Keeping the gates of SQL alone would have let tests make old objects by a cluster's version. They use the mark `ledgerline.as_in_0_4` instead, which stores the same rules, or the real 0.4.0.
