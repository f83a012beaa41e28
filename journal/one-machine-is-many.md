# `up` is the supervisor of many machines, on one

Placement may put a node on any machine at any time, and the topology records addresses for good. `up`
has to host that on one machine, beside other clusters, and survive a reopen when its ports are taken.

| option | what is wrong with it |
|---|---|
| Ports counted up from `--port` | Two clusters whose ports are close collide, and 456 processes make "close" wide |
| Free ports, chosen at creation and kept in the topology | If one is taken at reopen, the sequencer must change the topology, and it may be the one that cannot start |
| Three pretend machines | A hot range could never get a fourth replica, and one frozen process would not look like a dead machine |
| **A pretend machine for each process, at `127.0.x.y`, moved at each start** | Linux only |

The last one is built. At each start the supervisor draws a second octet and a port offset, checks that
all the addresses are free, and every process applies them as it dials. The topology never changes
for it. `scale` on one machine is then the same edit as a changed cluster file on many.

A gateway's client port is opened by the supervisor and handed down, so while a gateway restarts its
clients wait in the backlog and are not refused.

## Figures

On a shared 32-core machine, with load averages from 20 to 150, so all are upper bounds:

| what | figure |
|---|---|
| Reopening 20 processes after SIGKILL, until `ready` | 0.4 to 0.6 s |
| 48 journals and 300 subscribers, idle, with 1.2 million rows | 1.4 cores |
| The same, memory of one idle subscriber, not shared with others | 10 MB |
| Rolling restart of 21 processes under 1,000 commits/s | 12 s, and at most 100 ms without a commit |
| Mutual TLS between nodes and TLS to clients, at 800 commits/s | 6% and 8% more processor time (1.92 against 1.81 cores, 3.26 against 3.03). In a third pair both clusters were starved and fell behind |
| Backup of 1.26 million rows during a sale, to an S3 emulator; restore into 12 subscribers | 4.6 s; 4.6 s |

## What the fault test found here

Restarting every machine in mid-sale broke the promise that a read waits at most 2 s, in 3 of 8 runs: reads
waited up to 3.6 s. A new gateway has no catalog, one session loads it while the others queue, and each
of them then began its own two seconds. Now that wait counts against the statement, as does the wait of a
statement that was prepared just before. A simulated test shows 3.61 s without the fix, and 12 further
runs of the fault test passed with it.
