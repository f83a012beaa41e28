# One large insert stopped everybody

## How it showed

With no fault, one `INSERT … SELECT` of 1.5 million rows stopped commits at every gateway for seconds, and failed other clients' reads of an unrelated row with 40001.

## Cause

Such a write is one entry, and so part of one epoch. Storage applied an epoch in one turn, and every later snapshot had to wait for it. The sequencer then throttled
all writes to the range, since its replicas were behind. A checker looked up all the keys in one turn to judge the attempt, and in another when it committed.

## Fix

Storage applies an epoch of over 4 MiB in slices, and another thread makes its one commit to RocksDB. Meanwhile the node *looks ahead*: it reads on in its stream, and keeps in memory what
the later epochs make of their keys. With that it answers at the later snapshots, for all keys but those of a table and bucket in which one of these epochs changes more than 64.
It tells the sequencer how far it has looked, so nothing is throttled. None of that is stored, so a crash finds what it always did. Looking ahead ends after 32 MiB, or when the node's keys change.

A checker looks up a huge attempt's keys 20,000 in a turn, and uses the same slots when the attempt commits. The verdict and the recording are still one turn each, which took 0.3 to 0.4 s
for 1.5 million keys on a crowded machine. They had taken 0.9 and 1.7 s.

To stage smaller writes would have been simpler. But a staged load loses to any other writer of its table, and the documents promise that a load of this size does not.

## Tests

`crates/commit/storage/tests/stories/large_epochs.rs`, `others_are_judged_while_the_keys_of_a_huge_attempt_are_looked_up` in `crates/commit/checker/tests/stories.rs`, and
`tests/bugs/limits/one_large_insert_fails_no_bystander.py`. The simulator takes epochs of a few bytes to be large, and has a planted bug for looking ahead.

## Attempts to break it

A second review went through looking ahead, the cache, the row log and the checker's slots, and found no way to half an epoch or a missed conflict. A slot cannot go stale, since it is the only
one of its key for as long as anybody holds it. Then a cluster with a slot took 46 updates of 40,000 rows, beside rival updates of single rows, transfers, a queue, and scans in both directions.
Storage processes were killed twelve times, and it was scaled out. Some 70,000 reads were answered ahead. None was stale or saw part of a commit, no update was lost, and `verify` passed.

The simulator's three new settings are taken from values that it had already drawn, so no seed lost a fault or a check by them.

A third review looked at what goes on between two slices: saving a snapshot, trimming both logs, a salvage and a crash. It found nothing, and ran nothing.

## Cost

One more pass over a large epoch, and a thread for its commit. Small epochs take the same path as before. Whoever reads the rows that a large write changes still waits until it has been applied.
