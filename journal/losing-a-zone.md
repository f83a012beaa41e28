# Losing a zone

After a zone had been away for 45 s, the sequencer and every journal kept two replicas in another zone for good, and `status` said healthy. The next outage stopped everything.
Now a successor in another zone is only a *stand-in*, and the cluster returns to the layout that its operator chose.

## Spreading again

| option | why not |
|---|---|
| Move any member that shares a zone to a zone that has none, as is done for ranges | The cluster file may ask for just that layout, and `scale` and placement would move the member to and fro. A machine that ran only the sequencer has also left the topology, so there is nowhere to go. And a router's successor shares no zone, so it would never leave a machine that was not meant for it |
| Keep the replaced node, and take it back | Its disk has the log of a group that has gone on without it. Ids are never used again, and Raft's rules for old disks lean on that |
| Keep the cluster file in the topology, and have placement run `scale` | It would undo every repair of a machine that is dead for good |
| **Add a new node on the dead machine, and note whose relief it is** | Chosen. It keeps the machine in the cluster, needs one small map, and puts a journal's first replica back beside its gateway |

## Ranges wait

Three copies of 3 TB are 3 TB in each zone. An outage is told from a death by the machines that keep ranges: at least two are silent, and more than half of the zone's.
A zone with one such machine is repaired as a machine is. The wait is 30 minutes, well within the six hours for which a store can fetch only what changed.
Machines do not boot in the same minute, so the outage lasts for three minutes after most have answered. In placement's model, two zones in turn were away for two minutes, and no byte was copied.

A third router for each shard, so that every zone has one, was not built. It would cost each journal half as many slices again.

## A second fault

**Two replicas of a range.** The sequencer held back a range's writes while its second best replica was a second behind, and counted silence as lag. That lets busy replicas catch up, and does nothing for dead ones.
Now a replica sets the pace only while it reports. One that returns is far behind, so only what it loses beyond its least lag since then counts. Trimming is as it was, so the journals keep all that the two have missed, and refuse appends when they are full.
`tests/bugs/cluster/commits_go_on_while_two_replicas_of_a_range_are_dead.py` shows it on real processes, and then takes the third's disk away.
That rule forgave too much: a starved replica falls silent now and then, and all three could stay far behind for good with no write held back. That fits the recorder's run with 18 gateways, though it was found by reading.
So writes also wait while no replica is current.

**A loss of all power, and one of the sequencer's machines stays off.** With three replicas this cannot be safe against an old disk. Take two histories:

1. A and C commit a cut that B has yet to get. All lose their power. A starts from an image of just before that cut, and C stays off.
2. The cut is never made. All lose their power. A starts from its own disk, and C stays off.

A and B have the same bytes in both. A rule that goes on in the second loses an acknowledged commit in the first, with only one old disk, which the promises allow for. Witnesses do not help: a cut is acknowledged before any other disk has it.

Five replicas would do. A commit is on three, and any four that answer include two of those, of which one may be old. That was not built. A restarted replica now needs its incarnation granted by *every* other voter,
and the fence against a woken predecessor rests on that, so it needs a new argument. Snapshots would ask three replicas in place of two, on the role whose packets already limit the largest clusters.
And a journal that restarts without a replica waits in the same way, so the cluster would need five there too. `force-rejoin` remains the way.

## Runs that failed

| run | what failed | cause |
|---|---|---|
| `simulator -s zones`, seeds 29, 34, 90 and 95 of 150 | A stand-in was never relieved | Its relief had been moved off a destroyed machine, to one that already had a member of the group. The move now avoids those |
| `simulator -s lost-zone`, seeds 0, 2 and 4 | `never settle` | The scenario was wrong. While the zone was away it waited for all copies to end, also those into that zone. It now watches for seven seconds, and requires that the sequencer has been mended |
| `tests/promises/check zones`, seed 346717913: nine machines on three cores that builds shared, 100% busy | D6: a gap of 1.12 s, as a zone took its places back. The other two outages had 0.56 and 0.91 s. B6: two reads of 3.0 and 6.0 s, at a gateway whose zone had just returned | Not traced. All roles went back in the same round, and now take turns, which [has not cured it](losing-a-region.md#regions-as-zones). No answer was wrong, and each zone was spread again within 23 s |
| The same run | B6, for 29 reads at the gateway that was being stalled | The new fault was missing from the judge's list of those in which a gateway stands still, as it does under `flap` |

A second reading kept that exemption, which B6 already made for a gateway that stands still. In `check --only stall:gateway`, seed 719330174, reads there took up to 11.8 s, about as long as the fault, and at most 0.8 s elsewhere.
The same reading restored three checks: that two replicas which report but lag throttle commits, and, in placement's story and in `lost-zone`, that journals and routers leave a lost zone without waiting.
