# The fixes of 0.3, one by one

This is the full list of what changed between 0.3 (95cb781) and 0.3 with fixes (e0bd83f0), and of what each fix cost. [The changelog](../CHANGELOG.md#03-with-fixes-format-7) has the steps that a user must take.
Version 0.4 has since removed some of the costs, such as an ordinary role's further round trips.

## Formats

**Messages and stored forms have changed** (protocol 13, format 7). This version cannot run beside 0.3, and refuses its directories. [Upgrade](../docs/upgrade.md) by a backup and a restore,
with writes stopped for as long as those take. An import that 0.3 began must be finished or abandoned with 0.3. What has changed:

- **Messages:** Raft's, snapshots, reads and cuts; lock requests, checks, recalls and hand-overs of locks; the topology; the switch's cells; and the questions that gateways and supervisors ask each other. A commit marks the primary keys that it has moved, and says where to. A gateway asks the checkers about that.
- **Logs:** new kinds of record, for incarnations and rollback counters.
- **Storage:** the catalog, with its owners, stored SQL and the options of tables and sequences; the positions of sequences; the list of retired storage and rights; the traces of `LOCK TABLE`; a second counter of oids; and a column family for rows of 256 KiB or more.
- **Replication:** slots, the row log's bookkeeping, and change lists, which also have new table events for a huge load, for the options of a truncation and for an update that is told as a delete and an insert, and may be staged under a new kind of lease. A load's batch notes the places of its rows, and storage no longer counts its log in the history that it reports.
- **Backups:** a continuous one stores a very large commit in several files, in a new folder. All earlier backups still restore.
- **Imports:** the state in the target says when each new partition was first seen. Partitions are published under their own names, and a closed source has a schema `ledgerline_import`.

The unreleased builds 782cca0b, eaac8eb4 and 4f9b8974 have protocols 10, 11 and 12, so they cannot run beside this version either. It reads their directories, but they must not be started on one that it has written.
An unfinished import of 782cca0b goes on, but copies again if it has a partitioned table.

## Data that 0.3 may have damaged, and that a restore does not mend

- An index on an expression, after a rename, a widened column, a replaced function or writes from several time zones. `REINDEX` now rebuilds it.
- A unique index on a referenced column that had NULLs, after a parent was deleted. Drop it and make it again.
- An index whose entries depend on the time zone may have let in duplicates. It serves no query until `REINDEX` has given it one zone.
  A unique one records the zone of its first writer, who reads the whole table, and fails with 55000 if the entries are from another.

## Security

- Any role could make itself a superuser, and the sessions of a dropped role became one. Every object now has its owner stored.
- Only a snapshot that was exported can be imported, and only while its exporter is open.
- A `REVOKE` counts at once at every gateway, and a replication stream ends with its role's right.
- Stored SQL calls the functions that its author meant. The actions of a foreign key run as the owner of its table.
- A new index, a rename and replacing a view need `CREATE` on the schema, and `REINDEX DATABASE` its ownership, as in PostgreSQL.
- `DROP EXTENSION IF EXISTS … CASCADE` let any role drop what still used a missing extension. `DROP SCHEMA` now treats an extension as PostgreSQL does.
- A function in `public` could capture a call of `pg_database_size`, `width_bucket` or `like`, or a cast that is written as a call, such as `date(at)`.
- Calling an extension's function needs `USAGE` on its schema, as in PostgreSQL. So does a write that calls it through a function in a check, index or generated column.
- So does validating such a check, and a rewrite that computes one. A write needs `SELECT` only if it names a column of its table.
- Savepoints, unread notifications, unfinished messages, cached statements and crowds of small or idle sessions can no longer take a gateway past its memory limit.
- A row that is still arriving for `COPY FROM` counts against the memory limits. A few sessions could fill a gateway with rows that never ended.
- Nor can a crowd of `COPY`s, or of connections that have each sent one long message or a burst of small statements, take a gateway past its limit.
- A session no longer hangs when a `COPY` in a transaction block fails and there is no memory for the rest of its data.
- `COPY FROM` no longer refuses a row of 32 to 64 MiB as too long because other rows follow it.
- The name of a publication no longer holds up changes in a schema of that name.
- An insert into a `serial` column needs `USAGE` on its sequence, and `CREATE EXTENSION` needs `CREATE` on the database, as in PostgreSQL.
- `certificates --renew` and `--revoke` replace the first password and the metrics' token. The console follows the SQL password.

## Transactions and locks

- A transaction that has caught 23503 no longer moves to a snapshot in which that parent exists. It gets 40001 there.
- A pipeline is run again only if all that the client was sent comes out the same. If it has been sent nothing, it gets the new answers, with named portals or a batch of JDBC too. A statement that has committed is never reported as cancelled.
- Sequences repeat no number around `setval`, `RESTART` or a rollback. A frozen gateway holds up neither for a second, and heeds both even if its clock stood still, also in a `COPY` or a routine that was running.
- A pipeline of over 4 KB is run again after a conflict, as a short one is.
- A write of a temporary table waits for a cascade that takes its primary key, and no longer fails it.
- A pipeline or a script that has used cursors, even `WITH HOLD`, limits of rows or `PREPARE` is run again after a conflict, as any other is. `FETCH` works on a portal of a write with `RETURNING`.
- [A lock has one holder](../docs/isolation.md#the-rules-of-locks). A transaction that has lost one cannot commit, no limit drops one, and `scale` hands them over.
- Two changes of checkers in quick succession, or the first replication slots of two databases, no longer cost locks.
- A transaction that writes nothing can commit rows that it locked just after a change of checkers. A checker hands over when its keys last changed, in a few megabytes, which spares many slow writers too.
- `LOCK TABLE` keeps out routines, triggers and cascades. `SKIP LOCKED` finds every row whose commit was acknowledged.
- A condition outside a locking subquery or view, and `EXISTS`, lock no rows that are not wanted. A sort outside such a subquery has all of its rows locked. So has a lock outside a subquery with a `LIMIT`, or outside a sorted one that is sorted again.
- A session's advisory locks wait in the ordinary queues, and their deadlocks are broken. A statement may take and free any number. A transaction's shared one admits other sharers once its session has given up the exclusive one, unless somebody was waiting for that.
- A statement that has waited for a row, and then takes an advisory lock that another has held meanwhile, starts afresh and sees all that was done under it. After 128 such starts it fails with 40001.
- `pg_blocking_pids` names the waiters ahead in a queue, and a shared lock passes them to end a cycle without 40P01. A shared advisory lock goes ahead of those who wait for its session. An exclusive one may take a round trip more.
- A write of millions of rows escalates to a lock on its table, and a rewrite locks its rows. A foreseen write makes nobody skip one.
- A cursor, or a `WITH` query with several readers, locks a row only when it is fetched.
- A statement of several rows no longer stalls for seconds beside clients that lock them one by one.
- A `FOR` loop locks each row when it comes to it, unless it has `SKIP LOCKED`, cannot end early and runs at a stronger level. A loop or a cursor that has lost a lock fails before it could show half of a transaction.
- As in PostgreSQL, the nullable side of an outer join cannot be locked.
- `SERIALIZABLE` counts the columns that checks and triggers read. A short read has 2 s in all. It is a known issue that [one scan of a few long rows](bugs/a-few-long-rows-made-a-read-long.md) still has that for each exchange.

## PostgreSQL's READ COMMITTED

- A write, a locking query, a loop or a cursor that has waited keeps to the rows that it found, in their order. That goes for `MERGE`, joins, routines, a lock under `LIMIT` and a lone update of a counter too. It follows a row whose primary key is changed, and may take new rows only after thousands of such changes, or once the checkers have forgotten one. It ends even while rivals keep moving its rows.
- A lone update of a counter no longer fails with "snapshot too old" during `scale`.
- A row that a rival has changed gets no new partner in a join, and a subquery in `SET` keeps its statement's snapshot. A row that was deleted and inserted again is spared.
- A write that has waited misses no row whose primary key is changed as it looks again, or during a second wait.
- A locking cursor follows a row whose primary key has changed.
- A write that has waited no longer passes over a row whose referenced key is only written differently, as 1.0 for 1.
- A loop over `SKIP LOCKED` takes a free row that has changed since the loop began, also beside a volatile function in `FROM`.
- After a wait, `NOT EXISTS`, `IN`, `FOR KEY SHARE` and a volatile function in `SET` go as in PostgreSQL. So a `MERGE` fails with 23505 beside a rival's insert, and a child with 23503 if the parent that it waited for was replaced.
- A statement that waits is not failed by a replaced function.
- An insert that waits for one parent holds those of its earlier rows, and gives them up in a cycle of waits.

## Schema and SQL

- As in PostgreSQL, a table with deferred checks, or one that a loop is reading, cannot be altered, indexed, truncated or dropped (55006), and an enum's new label cannot be used before its commit (55P04).
- Some [rare statements](bugs/rare-statements-were-misjudged.md) get PostgreSQL's answer or error, such as infinite frames and `ON CONFLICT` with a narrower condition than its index's.
- A subquery with [grouping sets](bugs/a-rollup-made-an-outer-column-null.md) no longer takes an outer column for the key that widens it.
- As in PostgreSQL, `SET column = DEFAULT` [through a view](bugs/an-update-through-a-view-took-the-tables-default.md) no longer takes the table's default.
- An inner join [shows the column of `USING`](bugs/a-join-showed-the-wrong-column-of-using.md) that PostgreSQL shows, which may have another scale or padding.
- Grouping sets take two outputs that are alike for two keys, and [find a key within a cast to a length](bugs/casts-to-a-length-hid-keys.md). In a `DELETE`, an earlier row's cascade [comes before a later row's `RESTRICT`](bugs/a-restriction-came-before-an-earlier-cascade.md). A large one that is then refused takes longer, above all if the children have no index.
- `ARRAY[5]::bit(3)[]` [is `{101}`](bugs/an-array-of-integers-lost-its-bits.md), not `{100}`. Make anew any index or generated column that has such a cast.
- Grouping sets [tell a column from its cast](bugs/grouping-sets-mistook-their-keys.md), and `GROUP BY` knows a subquery that is also an output.
- As in PostgreSQL 15, a statement may not have `1_000` or a subquery in `FROM` without an alias, and the bare name of an extension's function needs its schema in the search path. Stored views, defaults, checks and indexes go on working, and routines may keep the syntax. [A few doubtful names and locks](bugs/doubtful-names-and-locks-were-misjudged.md) are rejected too.
- The writes of a `WITH` take turns with their readers, and each ends with its own triggers. A key that an unread one deletes cannot be inserted by the main statement, as in PostgreSQL.
- A row that breaks a foreign key fails in its turn, even if a later trigger or a deeper cascade would mend the key. [A few rare cascades](bugs/keys-were-checked-after-the-cascade.md) still succeed where PostgreSQL's fail. Under PostgreSQL's READ COMMITTED, a child finds a parent that its trigger has seen.
- The catalogs and dumps show `UNLOGGED`, storage parameters, `NO INHERIT` and `CLUSTER ON`. A permanent table cannot refer to an unlogged one, a publication cannot name one, and a parameter's name and value must be valid in PostgreSQL.
- The unread writes of a `WITH` come last first, as in PostgreSQL. `DEFAULT` may stand beside a star in `SET`, and `json` gives a number of any size as text.
- AFTER triggers and the actions of foreign keys take turns row by row, in all the tables of a cascade. A window function computes a volatile argument at each use, in turn with the others of its window. Windows that are written alike share a volatile offset.
- A prepared statement reads its literals of dates and times when PostgreSQL does, so `'now'` is the time at which it was prepared.
- Strings within `jsonb` are ordered by the database's collation, and no index gives that order unless it is the order of the bytes. Records whose fields differ in type are never equal, even if those are a date and a time, or labels of two enums.
- `information_schema` says which views are updatable. Each statement of an unseen second run has its own `statement_timeout`.
- As in PostgreSQL, a function's anonymous record and an array of records cannot be cast to a composite type, and `v IS NULL` and [its like](bugs/views-were-accepted-that-postgresql-rejects.md) fail under `GROUP BY v::text`. A routine may still cast a record that comes from a variable. Stored views and dumps are spared.
- So do `ROW(v)`, `(SELECT v)` and [nearly all other uses of `v`](bugs/rare-keys-records-and-loops-were-run.md) without that cast, passing or storing an anonymous record as a composite type, and grouping by unlike records. A routine's variable of a row type may stand in `COALESCE`, `CASE` or `UNION` beside other values of that type.
- `FOREACH` over rows gives its variable each row, and `INTO` spreads a row over a variable that is declared like a composite column, [as in PostgreSQL](bugs/a-variable-took-the-wrong-part-of-a-row.md).
- A function's only output may have a row type, also with `RETURNS` or `RETURNS TABLE`. The dump of such a function did not restore.
- `FOR ALL TABLES` and `FOR TABLES IN SCHEMA` neither list nor send an unlogged table.
- As in PostgreSQL, a statement fails with 27000 if a row's `BEFORE` trigger rewrites that row even with equal values, and with 23503 if its rows [hold each other in a circle](bugs/rows-that-held-each-other-were-changed.md).
- A frame's offset may read an outer column, and a subquery that is a key may be repeated. [Two more kinds of key](bugs/valid-groupings-were-rejected.md) are accepted. As in PostgreSQL, these now fail: showing a column of which only a cast is grouped, casting a row from a further subquery or an array of such,
  an end marker of `COPY` with another line ending or within a line, and altering a table that a loop's function still reads. Stored views and dumps are spared.
- `pg_tablespace_size` and `pg_notification_queue_usage` measure something, for which gateways have a new question.
- A `FOR` loop makes its rows as it comes to them. A query sees nothing that its own functions write, or that is written after its Bind, and is no longer refused for that.
- Views, defaults, checks and indexes [keep their meaning](stored-sql.md) across renames, search paths and time zones, and their dumps restore. They may read a literal as two types in `IN` or `BETWEEN`, within a row too.
- `DROP … CASCADE` of a function removes no rows. Replacing a function rebuilds its indexes.
- A migration beside writers loses no write, brings back no deleted row and validates over no orphan. One that was applied is never reported as 40001.
- A migration or a large transaction that has no rival [regains the locks](../docs/isolation.md#regaining-locks) that a checker's failure took from it, and commits. That holds under PostgreSQL's READ COMMITTED too, for a load as well, and beside an unrelated change of schema.
- Sessions that race to make the same change of schema no longer starve each other. `LIKE` and `TEMPLATE` copy no unfinished check.
- `DROP DATABASE` spares a database that is in use, unless it says `FORCE`, and lets nobody in meanwhile. A dropped sequence leaves no row behind, and [nor do roles, databases and rights](bugs/dropped-roles-and-rights-left-rows.md).
- A view that uses a table's row type keeps its fields when that table changes. A subquery's row that is cast to such a type is a `ROW(…)` of its columns, in an outer join too.
- A lone `REINDEX` works beside writers, and refuses another database's name. A rewrite tests only the checks that it could affect.
- A temporary table's default, check or index fails nobody's migration.
- A type hides no table on the search path. A write needs no right to a function that it does not call. A sum may have 4,000 terms, up from 2,000.
- `schema.table.column` is honoured, and volatile expressions run as often as in PostgreSQL, except [after some waits](bugs/a-changed-row-was-tested-too-far.md).
- A slow sequence skips no number beside a change of schema, or for an `INSERT` whose constant fails. Such a `nextval` now waits for its snapshot before it waits for its commit.
- `SET (a, b) = ROW(v.*)` expands its star. A name in a string keeps its spaces and quotes. `json` may have `\u0000`.
- The catalogs describe identity columns and give `pg_sequences.last_value`. An index that repeats a label is named as in PostgreSQL, such as `t_lower_lower1_idx`.
- `COPY` of millions of narrow rows no longer runs out of memory, and [commits beside a writer](bugs/a-load-of-narrow-rows-lost-to-a-writer.md). So does `INSERT … SELECT`, [also with a foreign key, a publication or a logical slot](bugs/some-loads-of-narrow-rows-replaced-their-table.md).
- Under PostgreSQL's READ COMMITTED, a load [outlasts the loss of another machine](bugs/a-load-failed-with-another-machine.md), unless it follows a `TRUNCATE`. For that, a `LOCK TABLE` that keeps writers out waits for a commit.

## Copies of the data

- A `TRUNCATE` is sent with `RESTART IDENTITY` and `CASCADE`, so a subscriber restarts its sequences as it does for PostgreSQL.
- `import --cut-over` closes the source and compares both sides before it opens the target. If they differ, it opens the source again.
- Imported functions keep their owners and restrictions. `sslmode=prefer` asks for TLS.
- A slot survives crashes after moves, and disks that are replaced in turn. Its reader no longer asks dead nodes again and again while a replica could answer.
- A subscriber gets each change as it was made, with its own LSN and its commit's time, under the names of that moment. A rewrite sends nothing, so make it on the subscriber too. A missing publication stops the stream.
- A change is sent by its publication as that was then. `test_decoding` gets each change of a large transaction. A stream's memory no longer grows with a transaction's keys.
- An import follows a renamed table, and stands still where it cannot follow one. It keeps every line of a function, and tells rows apart by trailing spaces.
- An import's target shows no old rows of a table that was rewritten or replaced, or whose partitions changed. It stands still, or that table cannot be read or exported until the cut-over.
- An import follows a `TRUNCATE` or `VACUUM FULL` of a partitioned table, and notices a partition that is truncated alone or attached with rows, also across a restart of the importer.
- An import's closed source gives no number from a sequence, even to a superuser.
- A large write from before a publication is sent as it was made. At a huge one the stream stops with 42704, where it sent the net effect. `restore --table` waits out a pause of the cluster.
- A slot of `test_decoding` is sent only the new rows of a huge load, where it got a truncation and all rows.
- The rows of a load reach a consumer in their order. A transaction of any size commits beside a slot of `test_decoding`, which is sent each change.
- A slot that is behind, or an abandoned load beside one, no longer keeps a drained storage node from leaving, unless that is dead.
- `TRUNCATE` statements in a row reach a consumer as separate changes.
- No command destroys a whole backup, and a restore notices a stream that has lost its end.

## The cluster

- A machine that was replaced, or a disk of an earlier cluster, [takes no part](one-history.md). All three of the sequencer's machines now need `init`.
- A machine whose name now leads to another stops, whatever its roles, and does not take its successor along. One without a log asks its neighbours.
- Of two machines without a log that answer for one address, one stops. They find each other by link-local IPv6, on the switch's port.
- `force-rejoin` refuses an empty disk or a journal that lacks what the sequencer's log has ordered, and `run` a directory that is not its own.
- A machine with commits that `force-rejoin` lost answers nothing, and is stopped when it returns. The topology's version leaps when the sequencer is forced.
- A machine that is put back to a snapshot with its memory is noticed by any peer that has heard from it since, and catches up before it votes.
- A transaction whose snapshot was lost in restarts of all three replicas gets "snapshot too old" at once. Each of its reads waited for two seconds, with its locks held.
- A query waits its full two seconds for the last replica that has its snapshot, even if that has been silent.
- A frozen or dead switch no longer stops commits, and nor does a crash during maintenance.
- Commits go around a checker, a router or a leader whose machine loses packets, and storage processes no longer save a long snapshot all at once.
  Such a checker is given 100 ms to hand over its locks.
- A message to a checker or a journal that is lost with its connection no longer holds up a commit for up to two seconds. That gave gaps beside a switch that kept pausing. Gaps beside a leader's machine that loses packets are much rarer.
- `/ready` gives 503 at a gateway that cannot reach storage or the journals, and a process that keeps crashing is not called healthy.
- `scale` waits for new machines, keeps the last gateway and parts replicas that share a zone.
- A role's definitions have [a share of the catalog](../docs/limits.md#the-catalog), beyond which a change of schema fails with 54000. The cache of rows stays within a gateway's memory.
- A role whose many sessions fill a gateway is refused, and no other. The end of a session with temporary tables no longer fails others' changes of schema.
- Storage answers again as soon as a crowd has left. It keeps rows of 256 KiB or more in a column family of their own, so they slow no other table's scans.
- A read no longer times out while [its rows are arriving](bugs/every-replica-sent-each-long-row.md), unless they are broken off twice. A slow link as a rule carries one copy of them, where it carried three. Going around a replica then takes one more round trip.
- A commit of millions of rows no longer fails other clients' reads, or holds up their commits for seconds.
- `crypt` ends with its statement, and is slower beside busy sessions. No role can use up a gateway's SQLSTATEs or its threads for long work.
- No role can make the catalog unreadable or use up the oids. A large delete beside a slot stays within the memory of storage and of the stream.

## What the fixes cost

- The on-sale's peak makes about 18% fewer commits a second, and the hot row about 13% fewer: see [the figures](what-the-fixes-cost.md).
- In an interactive transaction of any role but the first superuser, each statement after the first waits for one more round trip, and for as long as no sequencer answers.
- The first superuser waits for that round trip only in a later statement that draws from a busy sequence, such as an `INSERT` with a `serial` key. The on-sale's checkout draws from none.
- Within a `COPY`, a routine or a pipeline, a draw from a busy sequence takes a round trip if it follows new data or a new lock.
- A cursor with `FOR UPDATE` takes a round trip for each fetch. Its transaction can get 40001 for a row ahead of it.
- Under PostgreSQL's READ COMMITTED, a statement that is run again whole after a wait takes three more round trips, and one more for each further wait. A write whose row has changed while it waited takes one more, and a join then reads its rows twice.
- A sequence that says `CACHE 1` takes a commit for each `nextval`. `pg_dump` writes that for every ordinary sequence, so give a busy one that was imported or restored from a dump a larger cache.
- `nextval` waits for a snapshot if its thread has asked for none in 400 ms. So a load crawls while snapshots take longer than that, and in a stall the call may wait for twelve seconds and fail with 40001. Three million numbers in one statement took about a tenth more processor time.
- A transaction whose checker fails gets 40001 even if nobody wanted its rows, unless it is large or changes the schema. So does a migration if what it read of its table is written meanwhile.
- A load of over 2.7 million narrow rows and under 200 MiB is one large commit, whatever its table, and counts against the 255 MiB of a published table's transaction.
- An `INSERT … SELECT` [of about two million rows, or fewer with many columns](bugs/a-load-of-slightly-fewer-rows-ran-out-of-memory.md), locks neither its keys nor its parents. It meets a rival at its commit.
- Each gateway thread counts who has locks in each table. The commit of a load or migration waits for storage only for as long as its work took, or 10 s.
- Unread notifications may go to temporary files, which are not encrypted. A role that has nearly filled a gateway's memory is refused small statements and logins too. A session that is refused its queries is also refused any other statement that frees nothing.
- A gateway that the system counts as seven eighths full refuses large sessions and crowds even if less than half of its limit is in use.
- 30,000 connections need a `--gateway-memory` of 1 GB: at 256 MB about 7,000 get in. A gateway with less than 128 MB for each thread caches fewer statements.
- A write locks every row, at about 350 bytes each. A million rows took 5.4 s in one run, where they had taken 3.4. Beyond two million it holds its whole table, and a rewrite does beyond 262,144. A checker that has thousands of one transaction's locks is replaced 10 ms later for each thousand.
- Under PostgreSQL's READ COMMITTED, a loop over `SKIP LOCKED` takes a round trip for each row, and about five more for one that has changed or is held. On a busy machine 5,000 free rows took 2 s, and as many changed ones 6 s.
- At that level, a transaction that has only locked rows, or has written between 256 KB and 32 MiB, hears of lost checkers only at its commit.
- A sort outside a locking subquery locks all of that subquery's rows, as in PostgreSQL. To lock fewer, put `ORDER BY` and `LIMIT` inside.
- A join with `USING` of unlike types may now go by the right side's index, for a condition or an order on that column. A query that groups by the left side's column and shows the joined one, or the reverse, fails with 42803, as in PostgreSQL. So does an old routine that has such a query. Stored views go on working.
- A statement or a routine that calls an extension's function must name its schema, or have that in its search path.
- If another session changes what a temporary index computes, that index serves no query until `REINDEX`, and a unique one fails writes with 55000.
- Beside writers, a lone `REINDEX` takes as long as `CREATE INDEX`, and they keep both indexes meanwhile.
- With a publication or a logical slot, an entry grows by about 40 bytes and a key for each row. A statement that swaps unique values fails on a published table or while a slot's publication is missing, unless they may be NULL. It also stops a stream that applies a later publication to it.
- A stream needs room on its gateway's disk for all of a huge write. Without it, a load is read many times over. A large transaction fails with 40001 if its table is published before it commits.
- Decoding a stream took 1.8 times as much of a gateway's time, in a lightly optimized build.
- A database's first logical slot of each kind makes the commits that are under way try again. Beside any logical slot, a large write carries the keys of its rows once more. At most ten databases a second get such a slot, and a `scale` of checkers may take a second longer.
- Closing an import's source revokes rights there, and moves each sequence's limit to its position. So the command that opens it by hand has changed. Its dumps have those limits too: archive the whole database, since only that keeps the old ones.
- During an import, a partition cannot be made unlogged. A table cannot be read in the target until the cut-over if a partition is written too soon after `ATTACH PARTITION`.
- Writes pause for longer at an import's cut-over, and moves take longer while a slot is behind.
- The sequencer's leader pings each checker up to 40 times a second. A checker whose link to that machine is cut loses its partitions.
- A group that has lost two disks can no longer be forced.
- A scan fetches [about 8 MiB at a time](bugs/a-wave-was-bounded-in-rows-only.md), so a long one takes more round trips if its rows are over 128 bytes. Its message has a new field.
- A query that fetches more than 256 rows by key at once [does so in pieces](bugs/rows-fetched-by-key-came-all-at-once.md). That takes one more round trip, and another for each 8 MiB.
- Each Raft message is about 10 bytes longer, each answer for a snapshot 17, and each read and cut one. A log has a new record of about 25 bytes, in at most about 100 of its syncs a second.
- A thread's first login to a database other than the first waits for a checker. Each sequence that is dropped or altered takes one more commit, in the background.
- A few statements that gave a wrong answer, or could, are now refused with 0A000. [The SQL that works](../docs/sql.md) lists them.

## Tests

- `tests/bugs` has the reproductions of bugs. Those of the open ones are expected to fail. `make test` runs the quick ones, and `make test-slow-bugs` the rest.
- `ledgerline faults` fails on a gap of a second after a single fault, and on any slow read at a gateway that was spared. The simulator has switches.
- `tests/promises` has the list of promises, and `make check-promises` judges each of them under faults.
