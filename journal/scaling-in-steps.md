# Scaling in steps

`scale` used to make one edit to the topology and wait. That worked on a cluster laid out as its last file said.
After placement had rebuilt a dead machine's processes elsewhere, it did not. On 7614e4e the fault test broke `Recovers`
in four runs of six, all in `scale`:

- Both routers of a new shard were added on one machine. The shard never formed, and `scale` waited for ever.
- A spare journal process was counted as present, but could not found a journal. A feasible file was refused.
- The newest surplus process was drained, though its group had nowhere else to go. Placement started another in its place,
  and `scale` reported success.

a9eeaa2 had mended a fourth of this kind with a special case for journals. That was the wrong guess. The cause they share is that
one edit has to foresee how placement will match spares to groups.

## Options

- **More special cases.** Each mends only the layout that was seen.
- **Write the whole intended layout in the topology.** It would survive an interrupted `scale`. But it changes the stored format,
  and every repair would have to weigh it. Not built.
- **Take a step, and look again.** Chosen. Each step is worked out from the topology alone.

The sequencer, journals and shards follow one rule. First the number of groups is made right, wherever they fit. Then members
move from machines with too many to machines with too few. Moves go together only if any newcomer suits any of the groups.
If no member can move directly, one of another group makes way, and then one can. Spares are drained, since they hold nothing.

The price: a change can take several steps, a replica may move twice, and an interrupted `scale` must be run again.
After its first step, `scale` waits while a process on a machine of the file is down, so that it does not fight a repair.

## The test

The real placement runs without I/O through random outages and abandoned changes. Then it must reach a random feasible file exactly.
The suite has 3,000 cases, and 30,000 passed once. Its nodes are ready at once, and only one machine is silent at a time.

It found one more way to wait for ever, in 22 of the first 2,000 cases. A file gave a machine a new zone, only its new processes
got that zone, and a storage process was never given work. Now the old processes get it too.
Reading found another: a dead router of a retiring shard kept that shard from ever going.
