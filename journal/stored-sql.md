# Stored SQL is bound once

Up to 0.3, views, defaults, checks, generated columns and indexes were kept as bare text. Whoever used them next looked
their names up again, and renames, dumps and dependencies patched or searched that text. Some thirty bugs came of it, from a
unique index that admitted duplicates to a stranger's function that ran as a superuser.

## The record

`catalog::Sql` is the text together with a table of *references*: for each name and each unsteady literal, its place in the
text and what it meant to its author.

| in the text | in the table |
|---|---|
| A column of the expression's own table | Its place |
| A relation in a view | Its oid, the names that the view knows its columns by, and which of them it uses |
| A user's function, type or domain | Its oid |
| A built-in function | That it is built in. The types of its arguments cannot change, so they choose the same overload again |
| A literal with a date, a time, a label or an object's name in it | Its type and its value |
| A field of a table's row type | Its place. For a literal, a `ROW(…)` or a call in `FROM` of that type, the places that it had |
| `*`, also in `(record).*` | It is spread out in the text |

A statement writes *drafts*. When it publishes its catalog, the ordinary binder binds each draft under the author's settings and
notes what it finds (`bind/resolve.rs`). From then on the same binder asks the table and looks nothing up (`bind/reference.rs`).

We chose text with a table over a stored tree. A tree needs a printer for all of SQL, and a stored form that changes with
every new kind of expression. Here PostgreSQL's own parser and deparser do both, and what is shown stays close to what was written.

## What follows from it

- **Printing** (`bind/print.rs`) replaces each reference with the name that the reader's search path needs. If a view's table has
  renamed or gained columns, a list of aliases restores what the view saw, so the view stays updatable.
- **`pg_depend`, `DROP … CASCADE`, the conflicts between changes and the rule for temporary objects** all read `Sql::foundations`.
- **A rename** edits no SQL. Only a change of a column's type makes drafts again of the expressions that name it, as in PostgreSQL.

## What is still found by name

The body of a function is bound when it is called, as in PostgreSQL. But a table's expressions are bound once for all sessions,
with the bodies that they call. So the record also keeps the author's search path, time zone and order of dates. Those bodies are read under them,
and index entries are computed under them, whoever writes the row. A query from a session that would compute them differently does without the index.

After each change, `ddl/text.rs` binds again whatever a body could affect, and refills an index whose bound form differs. If a body names something
that has gone, writes fail until it is back, as in PostgreSQL. Any other change that would break an expression is refused. One that is broken
fails only when it is evaluated, so its table can be read and altered.

## Earlier releases

Their text is resolved when the catalog is read, along the path that they used (`catalog_store/text_only_sql.rs`). The first change of schema in a database stores
all of its objects in the new form, before any name can come to mean something else. They kept no author's settings, so the bodies of their functions
and their ranges of times are still read under those of each session. An index that depends on this is *unsteady*: no query uses it, and a writer
believes an entry only after it has looked at the row. A unique one adopts the settings of the first writer that agrees with its entries (`ddl/unsteady.rs`). `REINDEX` makes a draft of it again.

## What remains

- A view may have one of the rare queries that we run and PostgreSQL rejects: `tests/bugs/queries/the_rarest_statements_that_postgresql_rejects_are_rejected.py`.
- `CASCADE` does not reach what names a column as a field of its table's row type, unless that is a view which selects the field. The drop is refused.
- A new overload that would fit a stored call as well as the function that it means is refused, because a dump could not tell them apart.
  Printing casts on the arguments would lift that.
- One literal that a row's `BETWEEN` reads as two types is refused, unless both are dates or times, or it means the same in every session.
- `REINDEX` within a transaction, and the refill after a function is replaced, read the table in their own transaction, and fail with 40001 if it is written meanwhile.
  They could build a second index beside the writers, and swap it in, as [a lone `REINDEX` does](bugs/reindex-lost-to-writers.md).

`scripts/fuzz-stored-sql` compares random schemas and changes with PostgreSQL, and restores their dumps on both.
