# A restore folds the stream, and does not replay it

**The problem.** A backup could only be restored whole, as of the moment at which it was taken, by one process that was 12 times slower than the backup.
**The decision.** Store the committed rows beside the full copy, divided by bucket. A restore merges the two, and writes each row once.
**The number.** A restore of 400 MB took 10 and 13 s, where loading it had taken 23 and 26.

## From the stream to the rows

Only the options in bold were built. The others were judged on paper.

| option | |
|---|---|
| Archive the journals, and replay them | A restore would need the cuts and the verdict rule too, and the format of every internal message would be frozen for good |
| Replay the commits as transactions | It is serial, or else needs the checkers' work again. A row that changed a million times is written a million times |
| **Fold them into each key's last state** | The stream has whole rows, so only the last counts. No bucket depends on another, so threads and machines can divide them |

The stream comes from the row log that storage keeps for logical replication, so a dead follower costs disk and nothing else.
The price of folding is memory. It takes as many buckets at a time as have a gigabyte of changes, and opens every segment again for each such pass.
A day of one-second segments and 256 passes would be 44 million reads, which is why the guide asks for a full backup every day. We have not run that size.

## What time was it?

Commits have epochs and no times, since nothing that is safe here uses a clock, and epochs stand still while the sequencer does.

| option | |
|---|---|
| A time in every cut | The commit path would carry a clock for the sake of backups, and a new leader's may be behind |
| **The follower takes a snapshot, and notes when it asked and when it heard** | Such a *mark* has all that was acknowledged before the first time, and nothing that began after the second. One clock is involved |

A restore goes to the first mark that was asked for at or after the time. So it errs toward keeping an order, and may keep a little more.
We began with ten marks a second. But an operator who sees a mistake at 14:30:00.05 will ask for 14:30:00, and would often have got the mistake back.
With a hundred a second, the restore in our trial of the guide was 5 ms late. Where the follower was dead or the cluster stood still, a time is refused, and not guessed.

## Resuming

Progress is a row in each bucket of the new cluster, moved by the same transaction that writes the rows. So any machine can resume any bucket,
and a run that wakes up late cannot overwrite what clients have done since. A file of progress beside the backup could promise neither.

## Measured

`benchmarks/bulk/restore.py` loads orders with three indexes by `COPY`, one connection for each table, backs them up and restores them. These runs
took turns on six cores, with 400 MB in four tables, three storage processes and a lightly optimized build.

| | seconds | processor ms for each MB |
|---|--:|--:|
| The load | 21.1, 23.0, 20.8, 25.7 | 206, 221, 195, 252 |
| A restore by ordinary writes | 14.4, 15.6 | 183, 198 |
| **A restore whose rows checkers never see,** as those of [a bulk load](bulk-loads.md) | 10.0, 13.0 | 124, 132 |

A restore has nothing to parse, and finds its index entries made and sorted. Its times include checking the backup and starting the cluster. The goal is stated for 10 GB. In one such run the load took 255 s, the export 25 and the backup 16, but the run was cut off before its restore ended, so that is still unmeasured.

## Backups of 0.1 and 0.2

Both stored the catalog by position, with fields that have since changed, and 0.1 had another hash for buckets. The plain way was to copy the
rows and index entries, and mend only their buckets. But an index on `lower(email)` holds what the *old* release computed, and a function that has been
corrected since would then miss rows without any error. So only the tables' rows are kept, and every key is computed again. If two rows then
meet in a unique index, the restore fails and says so.

The test has no recorded answers. It runs the old database's script on the present release too, and both must answer the same questions alike.

## What the attack found

We ran random loads, rewrites, `TRUNCATE`s, rows of megabytes and contested counters through eight rounds of faults: killed processes, all of them but the gateway at once,
growing, shrinking, a rolling restart and a killed follower. After each round we took a `pg_dump`. Each moment was then restored, with a kill on the way, and dumped again.

In two such runs 15 of the 16 moments were restored, and every one of those dumps was the same. The first item below stopped the other.
The fault test restored four full backups and four times through 13 faults, and found no breach. So we found no lost or invented row, and only these:

- A restore that is killed in its first few milliseconds, while it formats the new directory, could not be resumed. It now begins again.
- A restore that was refused a directory with someone's data had already marked it as unfinished. It now looks first.
- A full disk ended a restore with no more than "timed out waiting for a snapshot", and a backup with the same cause three times over.

Backups, exports and both kinds of restore also ran through one rolling restart after another, and their sums were right.
The object store was `moto`, and never S3 itself.
