# Four gaps of over a second on busy machines

Found by the recorder, in [the release's last checks](../the-release-of-0.4.1.md). **They are open.** Each commit in them was answered in the end, and none failed.

| course | gap | who waited | what else was going on |
|---|--:|---|---|
| `copies` | 1.89 s | One gateway. The other two made 40 probes meanwhile | It was reading back a row of 40 MB, and running a load. The killed machine had been back for over 3 s |
| `copies` | 1.19 s | The same gateway. The others made 47 | The same, while a follower of a journal was dead |
| `copies` | 1.17 s | All three, for reads too | A machine had been heard again for 2 s, beside a load and an export |
| `links` | 1.59 s | The one gateway whose machine has no router. The others waited up to 0.7 s | A machine with a checker, a router and a store could send only 20 Mbit/s |

The processors were 92 to 98% busy. The first three fit [what is known of commits of tens of megabytes](../reads-beside-copies.md#runs).
The records hold only what clients saw, so they do not show at which step a commit waited. Their cause is not proved, and they have no test but the recorder.

## A checker behind a full link

The tester of the record, a model, then made gaps like the fourth at will, with rows of 80 KB beside the small commits. Our own try with rows of 10 KB had none over 0.36 s in 20 rounds.

The sequencer blames a checker whose pings take 150 ms. Those have a connection to themselves, and pass the link's queue in time. The gateways' requests share the switches' connection with the rows, and wait far longer.
So the checker keeps its partitions. That is by reading, and by which checker had them.

**No fix was tried.** Only the gateways see that delay. To report it takes a new message, and a rule for when their word may move a partition. To send the pings through the switches instead would make the sequencer depend on those.

`cluster/commits_go_around_a_checker_behind_a_full_link.py` is expected to fail.
