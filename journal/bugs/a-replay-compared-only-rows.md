# A replay compared only rows

## How it showed

A pipeline that read a value by a notice or by `COPY TO`, and wrote it back, overwrote a rival's update. A lock that the client had been
told of was given to a rival and taken again, and both committed.

## Cause

The digest of a statement's output left out notices and COPY data, and nothing asked whether the news of a lock had been sent.

## Fix

All output goes through the `Sink`, which digests it, and which is mute during a replay. There is no replay once any of the answer to
a statement that asked for a lock has left the gateway.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_replay_must_give_the_same_notices_and_copy_data`, `no_replay_follows_a_lock_that_the_client_has_heard_of`.
In `tests/bugs/outcomes`: `a_replayed_pipeline_loses_no_update`, `a_replayed_pipeline_does_not_lose_a_lock_that_was_reported`.

## Attempts to break it

A second engineer, who did not write the fix, told the client a value by a warning's detail, `SHOW`, `EXPLAIN ANALYZE`, rows without columns and `txid_current`,
and a lock by `FOR KEY SHARE`, a `DO` block and advisory locks of both kinds. Each pipeline failed as it should.

## Cost

A pipeline that fetches the answer to a lock before its Sync now gets its conflicts.
