# Diagnostics told of hidden rows

Found by the tester of privileges and the tester of clients, both models. It is in 0.5.0, and three of the four ways are in 0.4.1. Class S3.

**How it showed.** A role under a policy worked out other tenants' values in four ways:

- A plain `EXPLAIN` named the index that held fewer entries, hidden ones included.
- `EXPLAIN ANALYZE` of the role's own function counted the round trips of that function's query.
- The trace of a failed statement was sent with a later `SHOW`, and judged by a blank catalog that knew no table.
- A lock timeout in a definer's routine with a handler quoted the row's key, by the owner's rights.

**Cause.** Each diagnostic had its own test of what is hidden, and each test took "unknown" or "the current role" for enough.

**Fix.** `Context::may_be_told_of` is the one test, for traces, round trips, the winner among indexes, and the key in an error of ours. An object that the catalog lacks is hidden. Inside a definer's routine, the session's own role must pass too.
A flag that scans set was the other design. It would miss a table that is reached through a plain view or a trigger, which the guards of a transaction already list.

A scan under a policy or a simple barrier view is also no longer estimated from the sample, which has the hidden rows. It is estimated as a statement with parameters is.

**What is left.** The time that a query takes depends on hidden rows, as in PostgreSQL.
The details of violated constraints go by the current role, as in PostgreSQL.

**Tests.** In `access`: `a_plain_explain_tells_of_no_hidden_row.py`, `explain_analyze_of_a_function_tells_of_no_hidden_row.py`, `a_failed_statements_trace_tells_of_no_hidden_row.py` and `a_lock_timeout_in_a_definers_routine_quotes_no_key.py`, and the story of that last name.

**A second try.** Below a barrier view that hides rows by a join, a condition was still tried on the sample. We had left that because PostgreSQL's statistics tell the same, and the tester of these fixes, a model, read ten hidden values that way. No scan of a barrier view uses its sample now. `access/a_plain_explain_tells_of_no_row_behind_a_barrier_view_with_a_join.py` shows it.
