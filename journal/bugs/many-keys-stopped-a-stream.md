# Many keys stopped a stream

## How it showed

After a transaction with a million short rows, a gateway of 256 MB ended each attempt to read the slot with "the gateway is short of memory".

## Cause

Long rows waited in a file, but the decoder held some hundreds of bytes for each key, step and event of an epoch. A write set is bounded, but an epoch may have
several, and the stream's gateway may have less memory than the writer's.

## Fix

An epoch's changes and the steps of its trails go through an external sort by transaction and key, and the resulting events through another. Each holds 8 MB, and a
thousandth of what it has sorted. A trail is read piece by piece. Still in memory are the changes of schema, and a little for each transaction of the epoch.

## Tests

`a_stream_passes_a_transaction_with_more_keys_than_its_memory_holds` in tests/bugs/feed, and `changes_beyond_a_streams_budget_are_sorted_in_a_file_and_come_out_the_same` in the session's `replication`.

## Attempts to break it

A second review read the two sorts for ties and for a full disk, and ran the randomised comparisons with PostgreSQL again. The stream held, but [a continuous backup had the same fault](a-backup-held-a-whole-epoch.md).

## Cost

Decoding takes more of the gateway's time: 0.60, 0.61 and 0.60 s for 320,000 short rows in transactions of 100, against 0.34, 0.34 and 0.35 s, both in lightly optimized builds.
So one stream carries less than it did. A large epoch needs room where the gateway's statements spill. While that disk is full, it stays in memory as before. The head of a trail has another stored form, and changes have other LSNs within their epoch.
