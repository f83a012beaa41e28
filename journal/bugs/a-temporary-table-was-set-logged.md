# A temporary table was set logged

## How it showed

On 4f9b8974, `ALTER TABLE … SET LOGGED` succeeded on a temporary table, which stayed temporary. PostgreSQL rejects that.

A reader found it among 234 attempts by a role with no grant, each compared with PostgreSQL 15. They went through default arguments, `SECURITY DEFINER`, views, locks, names of identity sequences, rewrites of temporary tables,
settings of functions and roles, comments and `information_schema`. None read or changed what the role may not. `COMMENT ON EXTENSION plpgsql` is accepted from anybody, for the sake of old dumps, and stores nothing.

## Cause

Nothing checked for it.

## Fix

It fails with 42P16, as does `SET UNLOGGED`.

## Tests

`tests/stories/catalog/options_and_settings.story::a_temporary_table_cannot_be_made_logged`

## Attempts to break it

A second review tried it beside another subcommand, on the table's sequence, and on a lasting table of the same name. Each fails or succeeds as in PostgreSQL.

## Cost

None.
