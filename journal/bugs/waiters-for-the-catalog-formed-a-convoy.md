# Waiters for the catalog formed a convoy

## How it showed

In `tests/promises/check wide --seconds 150 --slowness 4 --seed 647523436`, a gateway made no commit for 1.01 and 1.31 s while journals paused. On f78fcee7 the same course held, with 0.94 s, but had a gap of 1.01 s with no fault at all.
So the journals were not the cause. With `ledgerline.trace` on, most of a slow probe's time lay between its snapshot and its first lookup.

## Cause

After any change of schema, one session of a thread loads the catalog, and the others waited at a mutex. A load took about 5 ms, from the gateway's cache.
But the mutex passed to one waiter in each turn of the thread, and on full processors a turn takes many milliseconds. The recorder changes the schema many times a second, so the queue seldom ended.

## Fix

All waiters are woken when a load ends. Different versions and databases are loaded side by side, as far as the catalog's size allows. A trace now shows this wait.

## Test

The context's `versions_are_loaded_side_by_side_and_all_waiters_wake_at_once`.

In a calm run of 50 s, the longest wait for the catalog fell from 1,677 ms to 307. That build was lightly optimized and its host overloaded, so probes still took up to 1.19 s, spread over all their stages.

## A wrong guess

That the loads themselves queued, each for its trip to storage. With a mutex for each version, two calm runs of 50 s on a lightly optimized build still had probes of 1.5 and 2.0 s. The second's trace showed 1.7 s for the catalog.
