# A dump could not give its database away

Found by the tester of connectors, a model.

## How it showed

The restore of a `pg_dump --create` failed at `ALTER DATABASE … OWNER TO`.

## Cause

`alter_owner` had no case for a database.

## Fix

It asks for PostgreSQL's rights. The schema `public` goes with the database if both had one owner, since there is no `pg_database_owner` here.

## Test

`feed/a_dump_that_creates_its_database_restores.py` and `feed/a_database_is_given_away_as_in_postgresql.py`.
