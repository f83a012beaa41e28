# A dump refreshed materialized views by name

Found by the testers of connectors and of public reports, both models.

## How it showed

A restore failed with 55000 if a materialized view read one whose name sorts later.

## Cause

The first guess was that the rows of the views' rules were missing from `pg_depend`, but they were there. `pg_dump` begins its search from any row of the view itself, which in PostgreSQL is the one for its schema.

## Fix

Tables, views and sequences depend on their schemas.

## Test

`feed/a_dump_fills_materialized_views_in_the_order_of_their_sources.py`.
