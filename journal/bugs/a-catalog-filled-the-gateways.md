# One role filled the gateways with its catalog

## How it showed

A role with no grant put 120 MB of comments on temporary tables. Every gateway passed its memory limit, and other roles' reads failed with 40001.

## Cause

Nothing bounded what a role stores in the catalog. Every thread of every gateway loads all of it, and kept four whole versions.

## Fix

A role that is no superuser has a share: a sixteenth of a gateway thread's memory, and at least 4 MiB. The role's own row counts, and so does all that it owns in any database. The rule is applied
where every change of schema is saved, so it does not matter which field is long. A change that goes beyond the share fails with 54000, and one that makes room always works.

Transactions that are open at once do not see each other. So one that adds more than a thousandth of a share takes the role's turn at its commit, and is judged again by the newest catalog.

A thread's versions of the catalog now share the objects that have not changed, and it drops the old versions once the rest is heavy.

## Tests

`crates/sql/session/tests/shares.rs`, and `tests/bugs/limits/one_role_cannot_fill_the_gateways_with_its_catalog.py`.

## Attempts to break it

A second review filled a share with enums, views, routines, wide tables, defaults and comments on indexes and sequences, also from a routine. The gateway stayed under half of its limit.
Twelve transactions on two gateways, all waiting for one row, had one share between them. But the role's turn [made a deadlock](a-roles-turn-made-a-deadlock.md), and the same attack showed that
[temporary tables failed others' changes of schema](temporary-tables-failed-others-migrations.md).

## Cost

A new limit: with 1 GB for each thread, a role can own some 15,000 tables of fifteen columns. Each change of schema by such a role weighs its objects twice, and each load of the catalog compares it with the last. The commit of a large change waits for a lock, a snapshot and the newest catalog.
