# A policy's subquery counted as a join

## How it showed

A table had the policy `tenant IN (SELECT …)`. Under PostgreSQL's READ COMMITTED, an `UPDATE` waited for a row that a rival passed from one allowed tenant to another, and then reported no rows. PostgreSQL updates the row.
Random pairs of a rival and a waiter, compared with PostgreSQL, showed it once in about 1,000.

## Cause

A changed row gets no new partner in a join, and an `IN` counts as one because PostgreSQL plans it so. But PostgreSQL leaves a policy's subqueries as they are, and just tests the new row with them.

## Fix

A subquery remembers that it is part of a policy, and its `IN` is then an ordinary condition.
Later pairs showed the same for a write through a view with a security barrier, and for `IN (VALUES …)`, which PostgreSQL 18 turns into a list. Both are treated alike now.

## Tests

`a_waiter_keeps_a_row_that_its_policy_allows_for_another_reason_now` and `a_waiter_keeps_a_row_that_is_still_within_a_barrier_or_a_list_of_values`, in the session's `tenants.rs`.
