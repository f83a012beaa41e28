# A stranger's migration failed one that had lost its checkers

## How it showed

With PostgreSQL's READ COMMITTED, a migration, or a `TRUNCATE` and a load, had its checkers killed. If anybody then changed any schema, its next statement got 40001.
Without that statement it would have committed. The check of promises found it, with seed 742909311.

## Cause

A statement takes up the newer catalog, with the transaction's own changes laid over it. Only checkers were asked whether those fit, and new checkers cannot tell.

Storage cannot vouch for them either, since a name's key conflicts without holding anything. Nor can the question be left to the commit,
which compares two catalogs and would start from the newer one.

## Fix

Where checkers have not answered, the session compares the two catalogs before it takes up the newer, by the rule that the commit uses.
The earlier statements stay unconfirmed, so the commit still answers for their rows.

## Tests

In `tests/bugs/schema`:

- `a_migration_at_read_committed_outlasts_its_checkers_beside_another.py`
- `a_migration_that_has_lost_its_checkers_does_not_pass_its_rival.py`, which held before too, and guards the comparison

## Attempts to break it

A second review tried 14 more pairs of a migration and a rival, with all checkers killed: a rename, an index, `TRUNCATE`, a change of type, a foreign key, a function and locked rows among them.
Each migration went on with a query, with a change of schema that it rolled back, or with one in a routine. None committed, and one without a rival always did.

Another review killed the checkers of migrations and a load, and let a rival commit first, in 14 conflicting pairs: the same table or name, a view, index or
foreign key onto what is dropped, a dropped type, role or schema, and a temporary table or view over what the rival drops. Each pair had five endings, with
savepoints, a temporary table, and a second change of schema. All 70 got 40001. A `CREATE TABLE` can still commit after a later `REVOKE` on its schema, as in PostgreSQL.
Migrations that rolled their conflict back saw the rival's table and kept its new index.

One harmless migration still got 40001, [straight after a `ROLLBACK TO`](a-strangers-role-failed-a-migration.md).

## Cost

Such a transaction compares two catalogs for each change of schema that it passes.
