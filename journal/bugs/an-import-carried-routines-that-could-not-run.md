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
The check can accuse a trigger's function that several tables share, if a column has another type in each and a built-in function is called on it in only one table's branch.

## Tests

In `tests/bugs/import`: `the_imports_check_names_a_routine_that_will_be_refused.py` and `an_import_leaves_out_all_that_would_fail_when_it_runs.py`.

The second failed on its first run (`tests/bugs/run`, no seed), by its own mistake. Its generated column called `encode(a, 'base32')`, which is an error in PostgreSQL too. It now has a pattern with a lookahead.
Its second run found a real miss: the check passed over `LOCK TABLE`, on the wrong guess that it is never refused. It is now tried too.

Called after each of 160 `CREATE` statements of seven of the SQL scripts, the check reported no failure.

## Cost

`--check` of 300 tables, each with a trigger and a function, took 30.5 s, against 28.8 s with the former importer, in one run each on a busy machine. Each round of leaving objects out repeats the trial.
