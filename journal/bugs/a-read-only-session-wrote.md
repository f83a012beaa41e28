# A read-only session wrote

## Who found it

The tester of clients and connectors, a model.

## How it showed

With `default_transaction_read_only` on, a session's first simple query could insert, update or delete, once its gateway had a plan for it.

## Cause

A query that fails at a tentative snapshot is run again, from a mark that was taken before its transaction began. Going back there brought back the mode of the transaction before.

## Fix

The second run keeps the mode with which its transaction began. It is also still that transaction's first statement, so the gateway retries it after a conflict.

## Tries and cost

The six other places that go back to before a transaction were read. Each begins a new one afterwards, or leaves a failed one. There is no cost.

## Test

`tests/stories/transactions/modes_and_savepoints.story::a_read_only_session_commits_no_write`, and `a_statement_that_starts_afresh_keeps_its_transactions_mode` in `crates/sql/session/tests/snapshot_moves.rs`.
