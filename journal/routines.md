# Routines

**Problem.** Of 13 real applications, 7 need functions, `DO` or triggers, and a statement here was built to run alone: it gathers its writes until its end, and may be started again.
**Decision.** A call is part of its statement, a variable is a parameter, and a statement that could see its own routines' writes is refused.
**Number.** In PostgreSQL's four regression scripts on the subject, 1,407 statements get the same answer, 307 are refused, 524 depend on a refusal, three differ in an error or a description, and none gives different rows.

## Parsing PL/pgSQL

We meant to use `pg_query`, which has PostgreSQL's own grammar for it. Its only output is JSON, and reading the C that writes that settled the matter. A block does not list
the variables that it declares, aliases are absent, and the variable of a `RETURN` is commented out. It also checks its input with C's `assert`, which would end a gateway.
So PostgreSQL's lexer finds the tokens, its grammar reads each piece of SQL, and under 1,000 lines of ours read the statements around those.

## A variable is a parameter

The binder turns each variable, or field of a record, into a parameter. So nothing after it knows that there are routines: `UPDATE wallets SET balance = balance - total` in a
function is the delta that it is from a client, and uses the same indexes. Variables are a stack, which is the same whenever a given statement runs. A plan is kept with the catalog, and is used while its
records have the shapes that they had. An expression that needs no rows is evaluated on the spot, with no operators.

## Who sees what

In PostgreSQL each row carries the number of the command that wrote it. That gives two rules at no cost: a volatile function sees what its statement has written so far, and the statement sees nothing that the function writes.
Our transaction has one buffer of writes, with no such numbers.

| option | for | against |
|---|---|---|
| Number the writes in the buffer | Exactly PostgreSQL | Every read of every transaction would have to choose among versions |
| Ignore it | Nothing to build | Wrong answers, and worse: an update would overwrite a trigger's change from a stale row, and leave index entries behind |
| Write early, read ahead, and refuse the rest | Costs only the statements that have such routines | A few statements get 0A000 |

We took the third, by argument and not by measurement. A statement's changes are written early only when a routine touches their table, so the usual trigger, which sets a column, leaves a bulk insert in one batch.
A scan reads ahead of the routines, so `SELECT fix(id) FROM t` works although `fix` updates `t`. What is left is a subquery or a join that comes back to a table after a routine has changed it.
[Since then](bugs/a-portal-saw-later-writes.md) a statement reads the writes as they were when it began, and that refusal is gone.
If applications turn out to need that, number the writes.

One trap: a handler rolls back to a savepoint. Had the caller's rows been written early within the block, they would be undone with it. So they are written before the savepoint is taken.

## Starting again

When a row lock finds a newer row, the statement starts again. The same holds for a statement with routines, from its very start, since a routine's variables may hold anything that it read. Its notices and settings are put back first.
Such a statement is also planned afresh, because it may change the schema, and must not do that from an old catalog.

The exception is a wait for oids. A `DO` block that makes a thousand tables would use up each new block of oids before it got back to where it had run out, and never end. So only the one change of schema is repeated.

For the same reason a handler cannot catch a conflict: the session can often cure it, unseen. And `WHEN OTHERS` does not catch 0A000, or a missing feature would become a silently different answer.

## Order against changes

A trigger is part of its table, so the table's [guard](keys-and-guards.md) already fails a writer that overlaps a change. A trigger's function gets a guard of its own. Dependencies go through
[names](independent-changes-of-schema.md), where a routine has two: its signature, and the bare name by which a view or a default calls it.

## What was wrong at first

`SECURITY DEFINER` put the caller's identity back only after a success, on the argument that a failure rolls the settings back anyway. It need not: a cursor whose rows are made early puts its
error off until they are fetched, and the session would have gone on as the function's owner. A guard now puts it back however the call ends.

A default that calls a stable function crashed `ADD COLUMN`, which took "not volatile" to mean "can be computed on the spot". And a view of a function that returns a table's rows changed its columns with the table's, so it is refused.
