# An import carried over routines that could not run

## How it showed

The check was clean. After the cut-over every insert into an audited table failed with 0A000, while the source was already closed.

## Cause

The check only created each object. A body is bound when it runs, and `to_char` reads its template when it is called.

## Fix

The target has `ledgerline_check_schema()`. It walks every branch with the interpreter's variables, binds each statement, and calls each built-in function on its constant arguments and on samples.
A body's changes of schema are made under a savepoint, so its temporary tables are known. No query and no user's routine is run, since the importer's user is often a superuser.

The importer calls it within its trial, leaves out what fails, and repeats the trial, because a caller fails once its callee is gone.
A missing name counts only if the source has it. Otherwise a routine that uses its caller's temporary table would be a false alarm.

| option | verdict |
|---|---|
| `check_function_bodies = on` | It sees only the syntax and the declarations of PL/pgSQL |
| A list of refused words in the importer | It would drift from the product, and take a column for a function |
| Call each routine | That reaches one branch, and has effects that no rollback undoes |
| Refuse at `CREATE FUNCTION` | A dump names tables that come later, and PostgreSQL takes such bodies |
| Report it, and carry it over under `--skip-unsupported` | A trigger that always fails would still stop all writes to its table |

## What is left

A refusal that depends on the data is not found: a template from a column, or a method of `jsonpath` that the sample never reaches.
Of an `EXECUTE` with computed text, or a statement on an unknown table, only the calls of functions are checked, and the report says so.
A shared trigger's function may choose its branch by something else than the trigger's variables. `ledgerline_check_schema()` then lists the other tables' calls, and the importer only remarks on them.

## Tests

In `tests/bugs/import`: `the_imports_check_names_a_routine_that_will_be_refused.py` and `an_import_leaves_out_all_that_would_fail_when_it_runs.py`.

The second failed on its first run (`tests/bugs/run`, no seed), by its own mistake. Its generated column called `encode(a, 'base32')`, which is an error in PostgreSQL too. It now has a pattern with a lookahead.
Its second run found a real miss: the check passed over `LOCK TABLE`, on the wrong guess that it is never refused. It is now tried too.

Called after each of 160 `CREATE` statements of seven of the SQL scripts, the check reported no failure.

## A second reading

The check of a87005ed was compared with that of e0bd83f0 on the schemas of Procrastinate, River, Pagila, the on-sale, the example shop and five workloads. Three faults showed.

| fault | cause | fix |
|---|---|---|
| Procrastinate no longer imported. Every trigger that passes a field of `NEW` to `pg_notify` or to a `jsonb_` function was refused, and `--skip-unsupported` would have left it out | Where a statement did not bind, each function was tried without arguments. A wrong call of any `pg_*` or `jsonb_*` is refused as unsupported | Only a function that is missing altogether counts. Calls with `OVER` or `WITHIN GROUP` are not tried alone. A trigger's function is checked without a table only if it has none |
| A function that two tables share was accused of `lower(integer)` | All branches were bound with each table's types | Branches that the trigger's variables rule out are passed over. For any other, the importer asks whether the source could make that call |
| Under PostgreSQL's READ COMMITTED, the check waited for a table's writers if some routine dropped, renamed or referred to it | The change was made in full, and then undone | A tried change stops before it is stored |

To excuse a line that binds on another table was considered for the second. It would hide a function that we lack for just one type.

The rest held. 48 bodies, among them `DO`, `CALL`, `EXPLAIN ANALYZE`, `DISCARD`, `SET`, `LISTEN` and `TRUNCATE … RESTART IDENTITY`, left sequences, rows, settings, channels and
advisory locks as they were, at both forms of READ COMMITTED. An ordinary role got only the errors that its own statements would.

The tests are `import/the_imports_check_passes_sound_routines.py` and `locks/table_locks::the_check_of_a_schema_locks_nothing`. The first failed on its first run, since the fix had overlooked `json_to_record`.

## Cost

`--check` of 300 tables, each with a trigger and a function, took 30.5 s, against 28.8 s with the former importer, in one run each on a busy machine. Each round of leaving objects out repeats the trial.
