# An extension ignored its schema's rights

## How it showed

A role without `USAGE` on a schema could call the functions of an extension in it. They also hid a function of the same name that the role could use.

## Cause

They are built in. The schema was asked for only when an object of the catalog was named.

## Fix

Naming one takes `USAGE`. Without it a qualified name fails with 42501, and a bare name is not found. Views, defaults, checks and indexes go on working for whoever may use those.
A bare name is still found if its schema is not in the search path.

## Tests

`tests/bugs/access/an_extensions_functions_need_usage_on_their_schema.py`.

## Attempts to break it

A second reader compared about 30 statements of an ordinary role with PostgreSQL: overloads, inlined bodies, `SECURITY DEFINER`, `SET ROLE`, views, domains, defaults and copies of a table.
With pgcrypto and uuid-ossp in `public`, none lacked a right. With them in a closed schema, two things differ:

- **Open:** a function in a generated column or a check can still call them (`a_generated_column_needs_usage_on_an_extensions_schema.py`). Asking whoever makes the expression has not been tried.
- **Open:** the bare name above (`an_extensions_functions_are_found_by_the_search_path.py`).

## Cost

A role that made such calls now needs the grant, as in PostgreSQL.
