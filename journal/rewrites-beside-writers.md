# A rewrite that loses to a writer starts again with a successor

**The problem.** `ADD PRIMARY KEY` or a change of type copies its table, and failed if anybody wrote the table meanwhile. It found that out only at the end.
**The decision.** Try the cheap copy first, and stop it as soon as the table is written. Then give the table a second form, which writers keep current while the old rows are copied.
**The number.** 300,000 orders got a primary key in 17 s and a new type in 13 s, beside a writer that never failed and waited 380 ms at most. That is one run of `at-size rewrites`, at a load of 140.

## Options

| option | verdict |
|---|---|
| Lock the writers out, as PostgreSQL does | That is what READ COMMITTED does here. For a large table it stops the sale for hours |
| Copy, then catch up from storage's change log, as gh-ost does from MySQL's | It would work inside a transaction block too. But the last round has to hold all writers still, and nothing can do that at snapshot isolation. Not built |
| Writers write both forms, as they do for an index that is being built | **Kept.** It reuses the online build's scan, its lease and its clean-up |
| Always do that | Every row then passes the checkers, and every unique key is looked up. `pg_restore` adds a key to each table with nobody writing, and would pay for nothing |

## What was harder than it looked

**Whose copy is it?** Our first design found an old row's copy by converting the row again. That fails in three ways. The old value may be the one that cannot be converted, and that the writer is
just mending. A new column's default may be random. And while a key is being added, two rows may be alike in every column: deleting the one that had not been copied would delete the
other's copy, and the rewrite would then succeed with a row missing. So each copied row has an entry that leads to its copy. That key is also where a writer and the scan conflict.

**What else has changed by the end?** A view may have been made on the column, or the key's name taken. Rather than list such things, the statement is simply run again at the end, under the catalog of that
time, and takes the filled storage if it comes to the same columns and keys. Any other change of the table's definition drops the successor, in `Catalog::put`, so no statement can forget to.
Comparing the definition lazily would not do: it could change and change back, with writers not copying in between.

**A change feed** shows a rewrite as a truncation and the new rows, which it reads from the log of the new storage. Here that log also has updates and deletes, in the order of their keys within an epoch.
A subscriber's unique index might refuse that order, so a published table is left out.

## Not covered

- A statement in a transaction block, or with several commands. Most migration tools use blocks unless told not to.
- A column in a foreign key, of a user's type, or computed by a sequence, a user's function or a cast that depends on the session. Dropping a primary key.
- A writer in a transaction block gets 40001 if the scan copies its row first, and so does any that is open at the first or the last commit.

`SET NOT NULL` needed none of this. It has run beside writers since a `CHECK` stands in for it, and the experiment now shows that too.
