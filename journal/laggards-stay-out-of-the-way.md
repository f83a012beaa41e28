# Laggards stay out of the way

**The problem.** On the fleet, a restarted store was replayed from the journals for a minute, on the thread of the routers' live stream. And beside a lagging slot, a hot range's move relieved nothing until the store's whole row log had been read.
**The decision.** A store whose replay would need over 2 s more skips to the present, and fetches what it has missed from its peers' change logs. A replay is merged on another thread. A hot range's new replicas serve before they have its row log.
**The number.** None from a fleet yet. In the simulator, a store that was paused for 10 s, and whose replay hardly gains on the writes, is current within 4 s.

## When a store skips

A replay is of every store's changes, and chases the writes. A peer's change log names only this store's rows, each once. But a skip loses the old versions and the logs of the gap, so a short replay is still better.
The routers name the stores that they replay. The sequencer watches each one's pace for 0.75 s, and then tells it to skip if two other replicas of each of its ranges are current.
Those must also have made durable all that the laggard has, so they are asked to flush first. Otherwise one power cut could leave no replica with those epochs.

Waiting for the journals to be trimmed, as before, took a minute. Trimming them sooner would have cost the backups and the standby cluster their margin.

On real processes at 1,200 commits a second, a store that was frozen for 45 s was level within 0.3 s, before and after. So only a fleet's rate can show the gain.

## Not landed: rebuilding a store from whole files

A new replica now takes its peers' [table files as they are](lent-tables.md). One lost store with 1 GB took 2.3 s of processor time, against 14.7 s by pages, and `verify` passed.
It has not run on many machines, and no test catches its mutant "a borrower takes in tables that are ahead of it".

## The row log

A new replica still copies the log, and the old replicas stay until it has. Its peer reads each page on another thread. A store that is serving reads rests four times as long as each page took.
`status` calls such a store not ready, though it answers reads.
