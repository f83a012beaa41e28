# A young snapshot was lost with the storage that `scale` removed

## How it showed

A transaction that began shortly before `scale` removed storage could never read again.

## Cause

A leaving process stays while it holds a snapshot, but gateways named theirs only at an age of 20 to 30 s.

## Fix

Gateways name every snapshot that is a second old to a process that has lost its last range, and placement keeps that for three rounds.

## Tests

`tests/bugs/cluster/an_open_snapshot_outlasts_scale.py`.

## Attempts to break it

A second review opened 60 snapshots at two gateways, with a write before each, over the first ten seconds of a `scale` from six storage processes to three. Each read its own rows 25 s later, and `scale` ended a minute after they had.

## Cost

Removing storage takes three seconds longer, and a minute if a transaction of a second or more was open.
