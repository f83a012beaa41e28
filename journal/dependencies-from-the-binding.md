# Dependencies from the binding

A change of schema must know all that an index's expression uses, to rebuild it and to conflict with a concurrent change. 0.5.0 searched the text of SQL bodies for the names of functions and types.
That missed PL/pgSQL, text search configurations, a function's own search path, and whatever the binder learns next. Now the expression is bound on a copy of the catalog that records each question, and the questions are the dependencies.

## Options

| option | verdict |
|---|---|
| Search the parsed PL/pgSQL block too | A second resolver of names, which would again fall behind the binder |
| Walk the bound expression | It shows what was found. It does not show where a name was *not* found, so a new function that hides the old one would be missed. Folded constants leave no trace either |
| Have the binder note each name | Twenty places look names up, and each must remember |
| **Have the catalog record what it is asked** | Chosen. A binder cannot learn anything without asking |

Only a configuration is consulted at run time, so the bound expression is also walked for values of type `regconfig`.
A shared catalog cannot record, since other sessions run in between. The copy costs a change of schema one clone of the catalog, and only if some table's expression names another object.

The record showed a further hole. Two changes could each leave an index's meaning alone, and alter it together. So a change that alters *any* name that an expression looks up now mentions all of that expression's names.
That replaced a special case for broken indexes. The same test tells when a check that is not yet valid has changed its meaning, and then its table's writers must notice.

## An inlined body and its settings

A function with `SET search_path` was bound along that path by code of its own, and computed under its caller's. In a query it is now bound and computed inside the same setting that a call would impose, so the role's rights and temporary objects count as they do there.
The setting is imposed for each row only if some step of the body is not immutable. Declining to inline such a body would have been simpler, but 0.5.0 accepts it in checks and generated columns, which would then have stopped taking writes.

For the same reason, a returned constant that cannot be converted is still inlined, under `Op::Uncaught`.

## What inlining PL/pgSQL gains by itself

Each function was counted over 100,000 rows, on release 0.5.0 with one gateway, on eight cores beside a busy machine. An unused variable keeps a copy of it from being inlined. The two ran in turn, and the times are in milliseconds.
A bare `lower(word)` took 110, 84 and 72.

| body | inlined | called |
|---|---|---|
| `IF` and two `RETURN`s | 99, 97, 114 | 252, 274, 259 |
| A cast with a handler, which a tenth of the rows reach | 100, 99, 129 | 288, 318, 317 |
| `SET search_path`, and an immutable step | 91, 103, 88 | 703, 608, 586 |
| `SET search_path`, and a stable step | 102, 104, 91 | 653, 657, 590 |

So a call costs about 2 µs, and 5 µs with a setting, and inlining makes such a scan 2.5 to 6 times as fast. It is also what lets the function stand in a table at all, and lets a query match its index. It stays.

## Leads that were no bugs

- **A function that a body calls as `x.f`.** That form needs a relation in `FROM`, and such a body is never inlined, so no index can have it. The record would cover it anyway.
- **Equal values elsewhere.** Remembered answers of subqueries, joins and index searches keep `1.0` and `1.00` apart: `queries/equal_and_not_the_same::nothing_else_takes_one_equal_value_for_another`.
- **A partition that is read through its parent after `DETACH`.** At the default level, a transaction whose snapshot is older sees the partition with its rows of that time, which is a true past state. It cannot write or lock them.
  Under PostgreSQL's READ COMMITTED its next statement does not see the partition: `schema/validation_beside_writers::a_detached_partition_takes_no_write_through_its_former_parent`.
