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

A commit may already be on its way when a slot is made, and even a small one then lacks its trail. So a new slot asks all gateways, and starts after those commits.
A silent gateway is given two seconds, after which an ordinary attempt is void. Two narrow cases still come as a net effect, with no row lost: a very large commit
of a gateway that stays silent, and one that is on its way while its table is published for an older slot. So does a very large write while its
publication is missing: `a_large_write_while_its_publication_is_missing_comes_as_it_was` is open.

## Tests

In tests/bugs/feed: the two named `test_decoding_…`, and `a_large_transaction_that_is_older_than_its_publication_comes_as_it_was`. In the session's `replication`:
`a_large_change_comes_row_by_row_whether_or_not_its_table_is_in_a_publication`, `a_new_slot_waits_for_a_commit_that_began_without_knowing_of_it` and `a_large_write_fails_if_its_table_is_watched_by_the_time_of_its_commit`.

## Attempts to break it

None yet.

## Cost

Beside a slot of `test_decoding`, every table has the limits of a published one: a write of over 255 MiB fails with 54000, unless it loads an empty table.
A transaction looks through its gateway's list of slots at its first change of each unpublished table. A commit that has given up a table takes two more reads.
A commit is listed in its thread's memory while it is under way. Making a slot takes a new question to all gateways, and two seconds more if one is silent.
