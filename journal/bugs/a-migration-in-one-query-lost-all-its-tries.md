# A migration in one query lost all its tries

**This bug is open.**

## Who found it

The tester that kept a record, a model.

## How it showed

At PostgreSQL's READ COMMITTED, one query copied and truncated a table of 30 rows beside six writers. It got 40001 after about 20 s. At the default level it takes a quarter of a second. 0.4.0 commits at once, but does not check the copy, and so loses such writes.

## Cause

Not traced. The query's turn seems not to keep the writers out between the copy and the `TRUNCATE`.

## Fix

None was tried.

## Test

`tests/bugs/isolation/a_migration_in_one_query_gets_its_turn_at_read_committed.py` is expected to fail, and is in the slow set.
