# A huge transaction failed beside `test_decoding`

## How it showed

While a database had a slot of `test_decoding`, a transaction that wrote over 255 MiB other than by a load failed with 54000, in any table. So did a huge `UPDATE` or `DELETE`.

## Cause

Such work gives its table new storage, and stages the net effect there. The slot is owed each change, and the trail that tells them had to fit in the commit's one entry.
[An earlier fix](a-large-write-came-as-its-net-effect.md) therefore kept all these writes ordinary ones.

## Fix

The trail is staged too, as numbered rows of hidden storage under a lease of its own. The entry says only where they are, and how many. A slot keeps the log from that lease on, as for a load.
A stream reads those rows from the log before it decodes the commit, and stops if one is missing.

- A step relies on the commit to tell what a key held before and after. So before a table's writes leave the transaction, a further step *settles* each of its changed keys with both rows.
- A huge `UPDATE` or `DELETE` never has its rows in the write set. Each of its steps carries the old row and the new.
- Its steps are in the order of its scan. A row that takes over a unique value from another, as in `SET id = id + 1`, may come before that one.
  So it is sent as a delete in its place, and as an insert after all other rows. A statement that may change a unique value stays an ordinary write for as long as that fits.

A published table is still never replaced.

## Tests

In tests/bugs/feed: `a_transaction_of_any_size_commits_beside_a_slot_of_test_decoding`, `a_huge_transaction_is_sent_to_test_decoding_change_by_change`,
`a_huge_update_passes_unique_values_on_beside_test_decoding` and `a_long_trail_and_a_huge_move_of_keys_commit_beside_test_decoding`.
In the session's `replication`, `a_transaction_that_is_staged_is_sent_as_an_ordinary_one_is` compares the streams of random transactions with and without staging.
`a_huge_update_whose_rows_take_over_unique_values_is_sent_so_that_each_change_can_be_applied` is there too.

## Attempts to break it

A second review found that an `UPDATE` whose rows take over unique values was still refused, although the documents had promised it, and added the delete and the insert.
They applied the streams of 690 random stories to a copy that checks its keys. These had three levels of isolation, savepoints, counters, moved keys, changes of schema, rival writers and new publications.
At full size they tried a slot that was made during the transaction, a slot of `pgoutput`, a stream that was restarted halfway, a killed gateway, and a continuous backup. No change was lost or doubled.

A third review replayed chains and swaps over three unique indexes, with NULLs and savepoints (`random_huge_updates_of_unique_values_leave_a_consumer_with_the_table`).
It found that a table could be published before such an update committed. A publication without deletes then sent inserts of rows that its subscriber had.
That commit now fails with 40001 (`a_huge_update_that_is_told_as_deletes_and_inserts_fails_if_its_table_is_published_first`), and the statement is refused while a slot's publication is missing.
A fourth found [the same with a publication that is made after the commit](a-subscriber-was-sent-half-of-an-update.md).

## Cost

Beside such a slot, a huge write now replaces its table as it does without one, so it fails with 40001 if another transaction writes that table first.
The changed rows are staged once more, with their old versions, and take room in storage until the commit, and in the slot's log. A stream holds them where the gateway's statements spill.
A trail has three new kinds of step, and a lease a new purpose.
