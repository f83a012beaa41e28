# A name that was no role was a superuser

Found by the developer who sorted the findings about rights, a model.

## How it showed

Without credentials, a mistyped or dropped role logged in, and passed every policy. `OWNER TO` with such a name gave the object to the first superuser.

## Cause

It was meant as a convenience for a first try, and for restoring dumps.

## Fix

The login fails with 28000, and the change of owner with 42704, as in PostgreSQL.
The stories in `roles.rs` logged in as `root` in this way, and now create that role. One case of `schema_changes.rs` expected a schema to be made for a dropped role, and now expects the error.

## Tests

`tests/bugs/access/a_name_that_is_no_role_is_refused.py`, and `a_name_that_is_no_role_is_nobody` in `crates/sql/session/tests/roles.rs`.

## Cost

Clients and dumps that name `postgres` need that role to be created.
