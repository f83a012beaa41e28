# A change was sent by a later definition of its table

## How it showed

A migration wrote rows, and then replaced two enums, or made and dropped one. The stream stopped there for good, with "type with OID … does not exist".
Rows that were written before a rename came under the later names and labels. Those before a `DROP TABLE`, or before their table left the publication, did not come.

## Cause

The trail kept a table's definition only if the table got new storage, and never its types. All else came from the catalog before or after the epoch.

## Fix

Whenever a change of schema alters a table that the transaction has written, or that table's types, schema or publications, the trail records them all as they were.
The earlier steps are sent by that record.

## Tests

`a_change_is_sent_as_its_table_was_defined_then` in the session's `replication`, and `a_row_is_sent_although_its_table_then_leaves_the_publication` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, compared some twenty migrations with PostgreSQL's stream: drops, renames, rewrites, savepoints and changes of publications.
A row was still lost if its transaction then gave the publication's name to a new one. The earlier definition is now also looked for by name
(`a_row_is_sent_although_its_publication_is_then_replaced`). Another review tried that with twelve migrations, in which publications swapped names, were replaced twice, came back by a savepoint,
or changed their actions, beside truncated, renamed and replaced tables. Each sent the same changes as PostgreSQL.
Two more findings have pages of their own: [a change that was left out](a-change-was-sent-although-it-was-left-out.md) and [a brief table](a-brief-table-was-not-sent.md).

## Cost

Such a change of schema adds the table's definition to the trail, whose stored form has changed. As beside PostgreSQL, a subscriber needs the table as it was when the row was written.
