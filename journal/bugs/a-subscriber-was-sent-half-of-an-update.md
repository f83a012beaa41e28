# A subscriber was sent half of an update

## How it showed

`UPDATE t SET id = 3 - id` swapped two keys in a table that was in no publication. The table was then published, before the commit or by a new publication that an older slot asked for.
Without deletes in `publish`, the subscriber was sent an insert of a row that it had. Without inserts, it silently lost the row. A huge `UPDATE` beside `test_decoding` did the same under a later publication.

## Cause

No order lets a consumer apply such updates, so some are told as a delete and an insert. That was refused only if the table was published at the time of the statement.

## Fix

Both kinds of statement ask `split_updates`. It refuses them while the table is published or a slot's publication is missing, and has the commit fail with 40001 if the table is published first.
It also leaves a remark in the trail. A stream that wants the change only for a later publication stops there with 42704, as PostgreSQL's does at any change from before a publication.

## Tests

`tests/bugs/feed/a_subscriber_is_not_sent_half_of_an_update.py`. In the session's `replication`: the four `a_swap_of_keys_…`, and
`a_later_publication_stops_the_stream_at_updates_that_are_told_as_deletes_and_inserts`.

## Attempts to break it

A second review tried twenty orders of a swap and changes of its table or publication, and raced four swaps against such a change some 270 times.
No stream stopped for a publication that was older than the swap, and none was sent half of an update. A stopped stream stops again when it is restarted, and goes on without the later publication or past its creation.
Neither a role with no grant nor an idle slot whose publications exist made a swap fail.

A role that may create publications could, by naming one `pg_publication member`: the name had the key that marks the publishing of a whole database.
That key now has a NUL, which no name can have (`tests/bugs/feed/the_name_of_a_publication_fails_no_swap_of_keys.py`).

Another review found no name that still fails a swap, and each of six ways to publish its table still did. But a publication's name [could hold up a migration](a-publication-had-the-key-of-a-schemas-name.md).

## Cost

Those refusals and that stop, for statements that PostgreSQL rejects in most orders. The stream also stops for a later publication of all operations, which used to be sent the delete and the insert.
An abandoned slot whose publication was dropped has such swaps refused in all of its database, until it is dropped too. A trail has a new kind of remark. What an older version has logged lacks it, and is sent as before.
