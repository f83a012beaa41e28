# A poller skipped a commit that had outlived its session or its gateway

## How it showed

`pg_locks` stopped showing a writer that had been told 40003, and its commit then succeeded. The tester who recorded faults, a model, found that in 0.5.0.
It also stopped showing the writers of a gateway that `scale` had dropped, which could still commit. The tester of transactions, a model, found that. A gateway that died during a commit and was restarted had the same gap.

## Cause

Only live sessions of present gateways were asked.

## Fix

The query waits for the attempts that the checkers know of, and a gateway that has left commits nothing. See [A writer until its outcome](../a-writer-until-its-outcome.md).

## Tests

`a_writer_whose_session_is_gone_has_its_outcome_before_it_is_left_out` and `a_gateway_that_has_left_the_cluster_commits_nothing` in `crates/sql/session/tests/open_writers.rs`. `tests/bugs/locks/a_poller_skips_no_id_whose_commit_was_left_in_doubt.py` and `a_poller_skips_no_id_of_a_gateway_that_scale_removes.py`.

## Cost

Three more round trips for a poller's query, and a generation when gateways are dropped. A transaction that is still open at such a gateway gets 40001.
