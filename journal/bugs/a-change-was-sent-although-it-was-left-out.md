# A change was sent although its publication left it out

## How it showed

A transaction stopped publishing deletes, purged rows and published deletes again. The purge was sent, so a subscriber lost rows that it was to keep.

## Cause

[An earlier fix](a-change-was-sent-by-a-later-definition.md) sent a change if the publication wanted it either then or at the commit.

## Fix

The trail records each publication that its own transaction changes, as it was before. A change is judged by that alone. A publication that the transaction
left alone counts as it is at the commit, so nothing is lost if somebody else has added the table meanwhile.

## Tests

`a_change_is_not_sent_while_its_publication_leaves_it_out` in tests/bugs/feed, and `a_change_is_sent_by_its_publication_as_that_was_then` in the session's `replication`.
`random_migrations_are_sent_as_postgresql_sends_them` compares the stream with PostgreSQL's. It found two faults in the first form of this fix: a table that was dropped
before its publication changed, and a truncation that followed one which was left out.

## Attempts to break it

A second review compared 2,400 random transactions with PostgreSQL's stream, under two publications that swap names or are replaced, and under one for all tables. None differed.

## Cost

A table's definition in a trail has another stored form.
