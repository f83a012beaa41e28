# A process that kept crashing was healthy

## How it showed

Where there was no other machine for it, a process that died every few seconds was called healthy between its crashes.

## Cause

`status` saw only the present life of each process.

## Fix

The supervisor tells a process how many of its lives in a row have ended unasked, and it reports that as `process_recent_crashes`. From eight on, the cluster is not healthy.
The count ends with a life of 30 s, or with a planned restart. Placement already had those limits for storage. This holds for every role.

## Tests

`tests/bugs/cluster/a_process_that_keeps_crashing_is_not_called_healthy.py`.

## Attempts to break it

A second review killed all four storage processes nine times, 2.5 s apart. `status` named each, reads went on between the crashes, and 30 s after the last the cluster was healthy by itself.

## Cost

After eight such crashes, whoever waits for a healthy cluster waits for 30 s.
