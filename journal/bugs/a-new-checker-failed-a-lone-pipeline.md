# A new checker failed a lone pipeline

## How it showed

While checkers were added and removed, a pipeline of two updates got 40001, "snapshot too old", after 2.1 s (`scale`, seed 330157759). What runs alone is promised no error from `scale`.

## Cause

A new checker knows only the last second. A transaction that it refused for that was run again only if it had left READ COMMITTED for its deltas, and never at a pipeline's Sync.
The first reading blamed pipelines alone, but simple queries and single statements had the same rule.

## Fix

One function decides for all of them whether a transaction is run again. It now says yes to a snapshot that is too old, if the transaction has taken five seconds at most and has been tried fewer than five times.
A slower transaction would likely be too old again, so its client is told.

## Test

`a_pipeline_is_run_again_if_new_checkers_find_its_snapshot_too_old`, in the session's `session.rs`.
