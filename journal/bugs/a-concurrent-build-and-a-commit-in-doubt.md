# No bug: a concurrent build beside a commit in doubt

## The suspicion

`CREATE INDEX CONCURRENTLY` asks only live sessions for a table's writers, [as `pg_locks` did](a-poller-skipped-a-commit-that-had-lost-its-session.md). So a tester, a model, suspected that it may miss a commit whose session is gone.

## Why it is none

That wait only spares open writers a 40001. The build's commit touches the table's guards, and the pending attempt has an intent on one of them. So the checkers hold the build back until that attempt has its verdict.

## Test

`a_concurrent_build_misses_no_commit_whose_session_is_gone` in `crates/sql/session/tests/open_writers.rs` holds such an entry back while the build begins, and then finds its row through the new index.
