# Storage answered with commits that an override had lost

## How it showed

`force-rejoin` was given an old image, and lost commits. A machine with only storage had those, and was off meanwhile. When it came back, it answered with the lost rows.

## Cause

The sequencer used the lost epochs again, and the lost versions of the topology too. A store, a router or a gateway knew its place by such numbers alone.

## Fix

After an override the sequencer's first cut begins an *era*. The topology's version leaps with the term, above any that was lost, and the topology keeps the last epoch of each earlier era.

- A store has its topology's version on disk with its rows. If it has got beyond the end of that era, its machine stops, and nothing is overwritten.
- A router, a checker or a gateway that has seen so much restarts.
- Until they have heard, they do no harm. Each read names its era, and a store in another refuses it. A subscriber takes no batch of an earlier era, and no snapshot of another.

An override that loses nothing stops nobody.

## Tests

`a_replica_with_commits_that_an_override_lost_answers_nothing_and_stops` in `storage`, and in `tests/bugs/cluster`: `storage_that_was_away_when_commits_were_lost_answers_no_read.py` and
`a_machine_that_slept_while_commits_were_lost_shows_none_of_them.py`.

## Attempts to break it

A second review forced the sequencer twice at no loss, with storage that was away for both, a machine that was emptied, and a restart of all. Nothing sound was refused:
`overrides_that_lose_nothing_stop_no_storage.py`. A restore was not tried.

## Cost

One byte more in each read, probe, cut and snapshot. A topology has its past eras, and a difference names the version that it follows. After an override the topology's version is above four billion.
