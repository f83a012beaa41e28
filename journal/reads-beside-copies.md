# Reads beside copies

The recorder's `copies` (seed 165815660) has faults beside backups, imports and loads, on eight full processors. Reads took up to 8 s there, and commits stopped for up to 4 s.
We had blamed its rows of 40 MB. A profile of the whole run, and a reading of the slowest query's path, found four other causes. **With those mended, the course still fails.**

## A scan took a round trip for each bucket

Beside late traffic, a scan of over 8,192 rows asked for 256 rows at a time, which came to one bucket. So a count of 20,000 rows took 256 round trips, each by way of a thread of low priority.

| option | why not |
|---|---|
| Be gentle only after many rows | The second wave, of 32,768 rows, is just what holds up the thread's other sessions |
| Give a read of up to 32,768 rows one limit of 2 s | The judge would be content by construction. But the query would fail where it now answers late, and a cold scan might never end |
| **Size a wave by the rows and the time of the last** | Chosen. It is 256 rows for each 2 ms that the last wave took, and 4,096 at most. A quick cluster keeps its pace on large tables |

We have not measured what this costs the neighbours of a long scan.

## Saving snapshots was two thirds of storage's work

Of 1,612 samples in storage, 1,063 were in the rewinding of [a saved snapshot](saved-snapshots.md). It looked up a row once for each change, by reading two pages of the history. It also committed twice for each bucket of each dropped table.
Now it sorts up to 65,536 keys and takes each once, looks for none in a bucket that was empty, and commits only what it has written.

## Each page of the catalog had its own limit

A statement that loads the catalog had 2 s for each page. That fits a short read that was answered after 3.09 s, though it was found by reading, and has no test of its own. The first four pages now share the statement's limit.
All pages cannot, or a very large catalog would never load.

## An importer met its predecessor's schema

One importer ended with 42710 for every constraint, and called them unsupported. By reading, the last commit of one that had just been killed came through during its trial. It now looks at the target again after the trial, and starts over. `tests/bugs/import/an_importer_outlasts_the_late_commit_of_one_that_was_killed.py` forces that race.

## Runs

Each is `check copies --seconds 200 --seed 165815660`, once. No answer was wrong, and no commit lost. The changes were not measured one by one.

| build | outcome |
|---|---|
| f78fcee7 | **Failed** B6 four times (up to 4.07 s), D6 (1.46 s), D36 twice, D39 five times and D114 twice. The recorder also hung in a `COPY` whose gateway was killed, so the record is not whole |
| With the first two changes | **Failed** B6 four times (up to 3.24 s) and D6 (1.12 s). Three of those reads met a stall of storage of over 2 s, while a replaced machine caught up. Most probes that failed had waited for the catalog |
| e2ce7619, with all four, rests between saved snapshots, and loads of the catalog that overlap | **Failed** B6 once (3.20 s, just after a machine was replaced), D6 once (1.77 s) and D27 once. The gap came while writes were held back, because two replicas of a range had fallen behind at a commit of 70 MB. The other two are not traced. One try at a cut-over found no unfinished import, which broke no rule |

The imports finished in all three. Why two had not in an earlier run is not proved, since its record is gone.
A replaced machine took about 65 and 70 s to be ready, for some 30 MB of rows and their log. **In the third run it took 120 s, where D9 allows 90.** The judge did not count that: `replace` waits 90 s, leaves out its second half without a complaint, and is then given 90 s more.
