# An extension ignored its schema's rights

## How it showed

A role without `USAGE` on a schema could call the functions of an extension in it. They also hid a function of the same name that the role could use.

## Cause

They are built in. The schema was asked for only when an object of the catalog was named.

## Fix

Naming one takes `USAGE`. Without it a qualified name fails with 42501, and a bare name is not found. Views, defaults, checks and indexes go on working for whoever may use those.
A bare name was still found if its schema was not in the search path.

The body of a function in a check, generated column, index or domain is bound once for all roles, and at first nobody was asked there.
It still means the same to all, but binding now lists the schemas of the functions that it names, an extension's or a user's. `USAGE` on them is asked of whoever makes the expression,
whoever leads a table's expression to them by replacing a function, and, as in PostgreSQL, whoever computes it by a write or a cast. Reading the table and deleting from it ask for nothing.

## Tests

`tests/stories/privileges/schema_usage.story::an_extensions_functions_need_usage_on_their_schema`, `privileges/schema_usage::a_generated_column_needs_usage_on_an_extensions_schema`
and `privileges/schema_usage::a_body_in_a_tables_expression_needs_usage_on_an_extensions_schema`.

## Attempts to break it

A second review compared about 30 statements of an ordinary role with PostgreSQL: overloads, inlined bodies, `SECURITY DEFINER`, `SET ROLE`, views, domains, defaults and copies of a table.
With pgcrypto and uuid-ossp in `public`, none lacked a right. With them in a closed schema, two things differ:

- **Fixed since:** a function in a generated column or a check could still call them. A second review found that the first form of that fix
  refused an update which left a domain's column as it was. Such an update now asks nothing for that domain's checks, not `EXECUTE` either.
  On the final form, 76 statements agreed with PostgreSQL: nested and generated domains, `MERGE`, `ON CONFLICT`, a trigger that sets the column, and changes of schema by an owner without `USAGE`.
- **[Fixed since](an-extension-ignored-the-search-path.md):** the bare name above.

**Fixed since:** a replaced body could likewise reach a user's function in a closed schema (`privileges/schema_usage::a_replaced_function_needs_usage_on_the_schema_of_what_it_calls`).

A second review tried that fix with about 450 statements beside PostgreSQL 15: nested functions in checks, indexes, generated columns, domains and defaults,
parameters' defaults, a view, a cascade, a `SECURITY DEFINER` writer, and `USAGE` on `public` revoked. No write was refused that a new session of PostgreSQL allows.
`SECURITY DEFINER` functions in a table's expression, and `RETURN` and `BEGIN ATOMIC` bodies, are refused with 0A000, as before.

- **Fixed since:** a role whose index led to a schema before it lost `USAGE` there could still call into it, by replacing the function behind the index (`privileges/schema_usage::refilling_an_index_needs_usage_that_was_revoked`).
  Whoever changes a body is now asked for all the schemas that the expression reaches, and not only the new ones.

A second review tried that with 19 changes by a role that had lost `USAGE`, beside PostgreSQL 15. Replacing a body and making an overload are now refused. Adding a column, granting, dropping the index and replacing another index's function still work.

- **Fixed since:** the index was still refilled with nobody asked when no body changed. Renaming a function, or moving it to another schema, so that it became a closer overload reached any immutable SQL function there
  (`privileges/schema_usage::a_renamed_overload_needs_usage_that_was_revoked`). A parameter's new default, and `ALTER COLUMN … TYPE … USING`, gave new arguments to the function that was already reached.
  Now whoever has an index filled, a check validated or a table rewritten is asked for the schemas that those expressions reach, whatever led to it.

A second review tried that with 40 changes of schema on up to five kinds of table each, with and without `USAGE`, beside PostgreSQL 15. None computed an expression through a closed schema, and a role with `USAGE` saw no change.
The routes by a default and by `USING` are closed (`privileges/schema_usage::new_arguments_for_an_index_need_usage_that_was_revoked`).

- **Fixed since:** with that fix, [a rewrite asked for too much, and a lone validation for nothing](usage-was-not-asked-for-what-was-computed.md).

## Cost

A role that made such calls now needs the grant, as in PostgreSQL. That includes the writers of a table whose expression calls a function with such a body.
Some refusals come earlier than in PostgreSQL: when the check is made or the function replaced, and not at the next write.
Replacing a function also takes `USAGE` on the schemas that the other functions of the same index or check reach. PostgreSQL allows that change, and refuses the role's next write.
