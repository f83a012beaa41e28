# A catalog that tells the truth

**Problem.** The catalog answered NULL or `false` where it did not know. A review of `SECURITY DEFINER` routines found none, and `pg_locks` had no row for an open writer,
so a poller of an outbox skipped messages. Five reproductions showed samples. The cause was one line: a column that no code set was zero if it was a short number or a flag, and otherwise NULL.

**Decision.** Each column says in `tables.txt` what it is without a value: an error, a default, a true NULL, or unknown and so refused by name. [A test](../tests/catalog) compares all 208 of PostgreSQL 15's relations for three roles.

## What to do with a column that we cannot fill

| option | why not, or what it costs |
|---|---|
| Leave it NULL, and say so in the manual | That was the bug: `WHERE idx_scan = 0` finds nothing, with no error |
| Leave the column out | 42703 tells a tool that its query is wrong, and `SELECT *` has another shape than PostgreSQL's |
| Fail when its value is read | `SELECT * FROM pg_stat_database` is what postgres_exporter sends |
| Count scans and writes by table | Work on every statement, for figures that the console has in another form. Not built |
| **Refuse it where it is named** | Chosen. The mark follows the column's slot through subqueries, unions and views. `*` still shows NULL |

A stored view has its `*` spread out into names, so a bare name in a stored select list only passes the mark on. A new view that names such a column is refused.

Some columns cannot be refused, because `pg_dump` or the usual query for blocked sessions names them: `relpages`, `relfrozenxid`, `pg_locks.page`. They keep zero or NULL, which is true of a database without pages.
`pg_settings.short_desc` is empty and not NULL, because the exporter reads it into a string once `vartype` is filled.

## Built-in functions

`pg_proc` had five rows for built-in functions. `typinput`, `oprcode` and `conpfeqop` cannot be filled without the rest, and applications look there for `gen_random_uuid` or `unaccent`.

- Making the rows from our own table of signatures would give oids that change with each release, and would miss what the planner binds by itself, such as `nextval` and the window functions. Not built.
- So a script asks PostgreSQL for its rows, and asks Ledgerline to prepare a call of each. That keeps about 2,000 functions, 590 operators and 190 casts, in 190 kB of text. The check in CI takes four seconds, and fails if a function is added and not recorded.

## Open writers

| option | why not, or what it costs |
|---|---|
| Take table locks at the default level too | A round trip for each table |
| Read the write set when asked | A number is drawn before its row is written, so a poller would see the gap and no writer. An update of no rows would be missed too |
| **A list in the session** | Chosen. A statement adds its tables before it runs, which is a search of a few entries. Nothing is sent until somebody reads `pg_locks` |

The first plan was to clear the list wherever a transaction ends. But after a conflict the gateway rolls back and runs the transaction again, unseen.
In between, whoever waits for that writer to finish would have seen it gone, and its rows missing. So only a commit, the client's rollback or a reported error clears it. Two mutants guard that.

A silent gateway cost `pg_locks` only a warning, which no poller reads. But a paused gateway's writers may commit when it wakes. To fail every read would blind an operator
just when the view is needed. So a query fails, with 40001, only if it names a column by which writers are found. The price is that pollers stop until that gateway answers or is removed.

## What it costs

`pg_proc` now has 2,000 more rows, and `pg_dump` reads it once for each routine. Made anew each time, they took 15 ms, so the process now makes them once.
These figures are from a busy machine, and set a build at opt-level 1 against the release of 0.4.1, so they overstate the cost by up to a factor of three.

| on the test's schema | 0.4.1 | now |
|---|---|---|
| `pg_dump --schema-only`, three runs | 0.48, 0.39, 0.37 s | 0.99, 0.79, 0.80 s |
| `SELECT count(*) FROM pg_proc`, nine runs | 1 to 11 ms | 6 to 13 ms |

A monitoring query that names a count which we do not keep now fails, where it got NULL. postgres_exporter 0.11.1 names none.
The cost of the list of relations to a checkout was not measured.

## Not built

A login to `template1`. As another name for the first database, it would let `CREATE EXTENSION` there change that database unnoticed. A real one would have to be what `CREATE DATABASE` copies.

## Wrong guesses

- I expected most differences to be in rows about users' objects. Of the first run's, most were about the system relations themselves, and hid the rest. They are now one line of the list.
- I took it that a second run keeps the numbers that the first has drawn. The test showed that it usually draws new ones.
- The manual said that postgres_exporter scrapes with no error. On 0.4.1 it did not, because `pg_lsn('0/0')` was taken for the function of a number. That is mended. With a second database, its collector of sizes still fails at the NULL.
- Several differences were PostgreSQL's own mistakes, such as a scale of 2047 for `numeric(6,-1)`. We keep the true answer.
- `indkey::int2[]` first came out as `{2,1}`, which the drivers cannot tell from PostgreSQL's `[0:1]={2,1}`. It is still another array, so the bounds are now written with it, and storing it is refused.
