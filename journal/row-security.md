# Row security

## The decision

A policy is a part of the scan of its table, put there by the binder. The scan also says that it hides rows, and the optimizer then moves into it only conditions
that cannot fail or call a user's code. New rows are tested by assertions that the write carries.

So there is one place that reads a table for a role, and nothing below the binder knows of roles. Whatever shortens a plan (lowering, pushdown to storage, a covering
or inverted index, a count from statistics) sees a scan with a filter, and must keep the filter or decline. A write with assertions takes the general path.
Plans were already kept by role and catalog, and the setting `row_security` joined that key.

| option | why not |
|---|---|
| Rewrite the table to a subquery behind a barrier | No condition could reach a key, so a read by key would scan the tenant |
| Filter in storage, by role | Storage knows neither roles nor functions, and the gateway's cache would bypass it |
| Let an open transaction keep its old policies | A `REVOKE` stops the next statement, and a tighter policy is as urgent. To apply both old and new would need two catalogs in one plan, so it fails with 40001 |

Roles follow PostgreSQL 16, though all else follows 15. There `CREATEROLE` can grant itself any role that is no superuser, which would join all tenants of a cluster.

## What was found

PostgreSQL's own scripts on row security, privileges, updatable views and roles gave no different answer. Most other differences come from one rule of ours:
to create a view takes the right to read its sources.
