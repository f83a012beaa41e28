# A large write came as its net effect

## How it showed

Of a table in no publication, `test_decoding` got only the net effect of a large transaction, or a `TRUNCATE` and all rows. So did a subscriber, if the table
was published between the write and its commit.

## Cause

A transaction gives up the trail of a table that nobody watches, so that huge writes still fit. It took only publications for watchers, and never looked again.

## Fix

While a database has a slot of `test_decoding`, all its tables are watched. A commit that has given up a table first looks at the slots and publications of the present,
and fails with 40001 if the table is watched by then. If the transaction itself publishes the table afterwards, none of its changes is sent, as in PostgreSQL.
If it then changes the table again, and the database has a slot, it fails with 54000.

What comes after that look, and a publication that is missing, have [a page of their own](a-watcher-overtook-a-commit.md).

## Tests

In tests/bugs/feed: the two named `test_decoding_…`, and `a_large_transaction_that_is_older_than_its_publication_comes_as_it_was`. In the session's `replication`:
`a_large_change_comes_row_by_row_whether_or_not_its_table_is_in_a_publication` and `a_large_write_fails_if_its_table_is_watched_by_the_time_of_its_commit`.

## Attempts to break it

A second review made slots and publications at each point of a commit, and found [five faults](a-watcher-overtook-a-commit.md). One refusal was wider than it had to be.
The limit beside `test_decoding` has since been [lifted for loads](a-huge-load-failed-beside-test-decoding.md), and [for other writes](a-huge-transaction-failed-beside-test-decoding.md).

That review also checked the two tests of the session's `replication` that had expected a `TRUNCATE`. They now count each kind of change, and expect what PostgreSQL sends.
But nothing tested the net effect of a load any more, so a test was added. It now expects that [the stream stops there](a-write-from-before-its-publication-came-as-its-net-effect.md).
The two randomised tests gained statements and faults, and lost no comparison. `tests/backups/record` and the restore test put all four backups in the same order, and compare as much as before.

## Cost

Until those later fixes, every table had the limits of a published one beside a slot of `test_decoding`.
A transaction looks through its gateway's list of slots at its first change of each unpublished table. A commit that has given up a table takes two more reads.
