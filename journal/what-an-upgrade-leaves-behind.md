# What an upgrade leaves behind

**The problem.** 0.4.0 misread some SQL, such as `~*` for `ſ`. Stored SQL keeps the rules of its release, but was printed as it was written, so a dump was restored by the new rules.
0.4.1 answered by renewing more and more kinds of object. Ten reproductions showed what it still missed: tables restored empty, values changed in silence, and a former owner's privileges that stayed.

**The decision.** An object takes the new rules only in a transaction that makes its rows fit them. Whatever keeps the old rules says so when it is printed.
So a dump is right whatever the renewal misses, and renewing is only a service.

**What decided it.** One schema has a misread expression of every kind. By six ways into this release, its dump now restores with the same rows and answers. Ten of its objects or so cannot be renewed by any means, since a row has no partition to go to, or breaks a constraint with its new value.

## The mark

| option | outcome |
|---|---|
| Refuse the upgrade while anything is misread | Not built. Clusters that 0.4.1 has upgraded, and restored backups, would stay wrong |
| A comment in the text | Expressions are stored as they are printed from their tree, so it is lost |
| A function that stays in the stored text | A new stored encoding, which 0.4.1 could not bind during a rolling upgrade |
| **A call around the whole definition, which becomes its rules** | Built. A restored object is stored just as the original is, and a later `upgrade` can renew it |

The mark is printed only where two bindings of the text differ, so an ordinary schema has none. It is not printed at cluster version 8, where 0.4.0 may have to restore the dump.
A query may use it too, because `scripts/check-rows.sql` and tools like it run what the catalog prints.

It must give no privilege, and the obvious implementation gave two. We saw both by reading, and tests now hold them.

- The binder's `borrowed_rules` override those of stored SQL. Within a mark, a policy would have been read the old way, and shown rows that it hides. The mark's rules therefore rank below those of anything stored.
- A routine with the old rules may pass for [one that lost its standard body](bugs/an-old-standard-body-followed-its-caller.md), which keeps others from renaming what it names. A marked body that looks so gains a line's end, and no longer does. That saved a new field in the catalog.

A unique key on a `tsquery` has no expression to mark. `upgrade` gives it a storage parameter, which `pg_dump` prints by itself.

## Making the rows fit

| object | tried or weighed | built |
|---|---|---|
| Generated column | An `UPDATE` fires triggers, obeys policies and must fit in one commit. `LOCK TABLE` does not exist at the default level | The rewrite of `ALTER COLUMN TYPE`, which can go on beside writers and tests every constraint |
| Partition key | Detaching and attaching every partition loses the state of their triggers, and was refused for most real tables | One serializable transaction changes the rules, and updates just the rows whose key differs. Triggers and forced policies are off within it |
| Materialized view | To refresh each would destroy one that is kept as a record of the past | It is refreshed only if it has exactly the rows that the old rules give now |

All three run in a session that logs in as the owner. A function with the owner's rights was not enough, since [a deferred trigger outlived it](bugs/an-upgrade-fired-an-owners-trigger-as-the-superuser.md).
Indexes are built and checks validated in such a session too. They can call only a function that is a single expression, but even that can ask for `current_user` or a setting.
No reading of a body in PL/pgSQL can be compared, so a materialized view above one is looked at only if the body has a pattern that may ignore case, or a list with a fraction.

What rests on a function or a domain is now found by comparing bound expressions, down into the checks of domains. Before, it was found by words in the text, which took `subtotal` for `total` and did not see through a cast.

**A wrong guess.** To learn what 0.4.0 answered, the session first read *everything* by the old rules. That included an index which had just been rebuilt, so the query used it and got the new answer. The general test showed it. A table's own expressions now keep their rules.

## What 0.4.1 left

It renewed generated columns without their rows, and domains and functions without all that casts to them. The catalog does not show that, so the tables that could be affected are scanned.
A wrong value is computed again, and a broken check becomes `NOT VALID`. Where rows cannot fit the new rules and all fit the old, the column, domain or function gets the old rules back.
If a table has rows of both kinds and neither reading fits all, `upgrade` fails and names it.

## A former owner's privileges

Such a privilege is stored exactly as a proper grant. To revoke all would lock applications out, and to keep all leaves the hole. So `upgrade` lists them, and raises no version until `--rights-reviewed`.
It lists only privileges on columns. We had expected those on whole tables too, but 0.4.0's binary cleared them at both kinds of change of owner, and format 7 has the same line. To list them would have made nearly every cluster need the flag.
Only a backup of 0.3 or earlier can have such a leftover, and the changelog covers that. A restore warns and goes on, since it is urgent.

## The cost

None for a commit or a read. The catalog's views bind SQL from 0.4.0 twice in order to print it. A dump that has a mark restores only on Ledgerline 0.5 or later.
A table with a misread generated column is rewritten once. One with such a column or cast that is already renewed is scanned by each `upgrade` and restore, and such a materialized view's query is run.
A cluster with proper grants on columns needs the flag once.

The pretend release of the upgrade drill is gone, since 0.4.1 and 0.5 now differ in earnest.
