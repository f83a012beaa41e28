# A subscriber is sent what nobody did

## How it showed

An update of a key, or of a unique value that another row took over, came as a delete and an insert. That wiped a subscriber's own columns, or stopped one
that got no deletes. A row that was inserted and deleted at once did not come at all. A rewrite, or a `DELETE` before a large load, came as a `TRUNCATE`,
which deleted a subscriber's rows from other sources, stopped it at a foreign key, or was left out while its inserts were sent.
A commit before an outage was stamped as later by the length of that outage.

## Cause

The decoder had only the last state of each key, and guessed the rest. It took all new storage for a truncation, and reckoned times from epochs.

## Fix

A transaction records a *trail*: each row's change in order, each truncation and load,
the definition of a table that gets new storage, and the time. If a table is published, or there is a logical slot at the commit, it travels in the entry as notes, which only the row log keeps. The decoder walks it back from
the committed rows, so the trail carries only those versions that the transaction overwrote itself. A rewrite leaves no step, and sends nothing.

A statement's rows are put in an order that breaks no unique index. Where they swap values, one first goes through a NULL. If none can, the statement fails
with 23505 on a published table, as it does in PostgreSQL.

## Tests

`replication` in the session's tests. In tests/bugs/feed, the reproductions of updates, the outbox, rewrites, a publication without `truncate` and a commit's time,
and `subscribers_end_equal_to_those_of_postgresql`, which is random and has all 15 sets of `publish` options.

## Attempts to break it

A second engineer, who did not write the fix, compared the stream with PostgreSQL's for some 30 transactions, with and without a publication: savepoints, exceptions in PL/pgSQL,
failed statements, truncations, loads before and after rewrites, MERGE and rows of megabytes. One [stopped the stream for good](a-change-was-sent-by-a-later-definition.md).
Large writes to tables that were not published [came as their net effect](a-large-write-came-as-its-net-effect.md).

## Cost

Every transaction records its trail in memory, up to 8 MiB of it unless a table is published. With a publication or a logical slot, its entry grows by about 40 bytes and a key for each row,
and by the versions that it overwrites, which for a published table count towards its 255 MiB. Entries have a new operation.
A subscriber has to make a rewrite's `USING` itself, as beside PostgreSQL. A swap of values that cannot be NULL now fails on a published table.
