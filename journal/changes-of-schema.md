# Changing the schema without locks

A writer *guards* its table, and a change of the table fails every writer that has not yet committed. The rest follows from that.

**An index on a live table** is committed first, unused, so that all later writers maintain it. Then it is filled in batches,
and then it is put to use. The obvious batch requires its rows to be unchanged at commit, but rows on sale change all the time,
and such a batch could lose for ever. It needs no such thing: a writer that changes an indexed value deletes the old entry, which
is the very key that the batch is about to write, so the two conflict exactly when they must.

A unique index has one trap. While it is being filled, two rows may still share a value, and one of them deleting "its" entry
would take the other's. So until the index is ready, a writer looks at whose entry it is.

**Foreign keys** first had a child require its parent's row. To a checker, any replacement of a row disturbs any reader, so renaming a
customer failed that customer's open orders, which PostgreSQL never does. A child now requires a key beside the parent's, which holds
nothing and is written only when the parent goes.

**Dropped tables** were first emptied by the statement that dropped them (488eb8a). That made `DROP` as slow as the table was large, and
in the first run of `pgbench -i` it gave up on a timeout and left its rows for good. The dropping transaction now lists the storage, and
any gateway empties it later.

**One change at a time.** Every change writes the catalog's counter, so any two that overlap conflict. That makes names and dependencies
safe with no further thought, and a lone statement is retried unseen. It hurts when transactions with DDL in them run side by side: it stopped
three parallel runs of the differential tester, and failed several commits when PostgreSQL's regression scripts ran three at a time. The cure
is a key for each name and each dependency, and oids from a sequence. They first [took turns](needless-failures.md), and the cure was [built later](independent-changes-of-schema.md).

**Sequences** first kept a block for 250 ms, so that `setval` could simply outwait all blocks. Arithmetic ended that, not a measurement:
300 busy threads would come to one row at least 1,200 times a second, and a row takes perhaps a hundred commits a second. Blocks are now
sized to last five seconds, and `setval` voids them by starting a new schema version, with no clock involved.
