# A write from before its publication came as its net effect

## How it showed

A consumer asked for a publication that was made, or made again, after a large write. An update of a key came as a delete and an insert, and a huge write as a `TRUNCATE` and all rows.
An [earlier fix](a-watcher-overtook-a-commit.md) had also made every transaction fail beyond 255 MiB while a slot's publication was missing.

## Cause

A stream applies a publication to what was committed before it was made, so that nothing is lost between its end and its return. But the writer cannot foresee that,
and gave up the trail of an unpublished table at 8 MiB. The stream then sent what little it knew.

## Fix

Beside any logical slot of its database, a trail is kept for as long as it fits in the entry and in the statement's memory. The steps of such a table do not count towards
the transaction's size, and are left out if they do not fit. So no write fails for their sake, whether or not a publication is missing.

A stream sends no net effect for a publication that did not exist at the commit. It stops with 42704, as PostgreSQL 15 does at any change from before a publication.
To pass over the write would have lost it without a word.

## Tests

In tests/bugs/feed: `a_large_write_before_a_new_publication_comes_as_it_was_or_not_at_all`, `a_large_write_whose_commit_finds_a_publication_missing_comes_as_it_was` and
`a_large_transaction_commits_while_a_slots_publication_is_missing`. `a_trail_that_does_not_fit_fails_no_commit` guards the fix itself. In the session's `replication`: `a_large_write_beside_a_slot_comes_as_it_was_whenever_its_table_is_published`,
`a_huge_transaction_commits_while_a_publication_is_missing_and_stops_no_stream_of_other_tables` and `a_stream_stops_at_a_huge_write_from_before_its_publication`.

The last replaces two tests that expected the net effect, and has all their stories. `a_large_commit_fails_only_if_what_overtakes_it_would_send_its_table` expects
the same as before, but now makes its slot after the write, which would otherwise keep its trail.

## Attempts to break it

A second review ran 19 writes while a publication was missing, and again before it had ever been made: loads of 40 MB, updates of 200,000 rows, truncations, rewrites, cascades,
nested savepoints and a routine's exceptions across three tables. Each transaction came with as many changes of each kind as PostgreSQL 15 sends with the publication in place, and none stopped the stream.
With the publication dropped and made again, PostgreSQL stopped at the first change. So to stop at a huge one promises no less than it does, and no change is passed over in silence.

## Cost

Beside a slot, a large write to an unpublished table makes as large an entry as one to a published table. A stream that got the net effect of a huge write now stops,
until its consumer leaves that publication out or starts again. That includes a huge write between the drop of a publication and its return, which had failed with 54000.
