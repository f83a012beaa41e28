# A dead gateway blocked pollers and `DROP DATABASE` for good

## How it showed

While any gateway was silent, both got 40001, until an operator removed it or brought it back. The developer who added that error, a model, noted the price, and a reviewer, also a model, listed it as a bug of 0.5.0.

## Cause

A silent gateway may only be paused, and nothing kept its open transactions from committing when it woke.

## Fix

Placement lists a dead gateway as absent, which stops those transactions for good. See [a writer until its outcome](../a-writer-until-its-outcome.md#a-gateway-that-is-gone-for-good).

## Tests

`tests/bugs/cluster/a_gateway_that_stays_silent_blocks_no_poller_and_no_drop.py`, and `a_gateway_that_was_absent_commits_only_what_begins_after_its_return` in `crates/sql/session/tests/open_writers.rs`.

## Cost

One generation, 30 s after a gateway has fallen silent. If it was only paused, its open transactions get 40001.
