# A large delete stopped every stream for good

## How it showed

After one transaction had deleted 600 MB of rows, each attempt to read a slot ended with "the gateway is short of memory", at the same place. A continuous backup held those rows too.

## Cause

An epoch is put in order as a whole, and the reader held all of its rows for that. A deletion counts only its key towards a transaction's size, so nothing bounded them.

## Fix

The reader works out each row's versions as its page arrives, and keeps only what its caller makes of them. A stream holds 32 MB of rows, and the rest wait in a temporary file until they are sent. A backup drops the old rows at once.

What it held for each changed key [was bounded later](many-keys-stopped-a-stream.md).

## Tests

`tests/bugs/limits/a_stream_passes_a_transaction_that_deletes_long_rows.py`, and `rows_beyond_a_streams_budget_wait_in_a_file_and_come_out_the_same` in `crates/sql/session/tests/replication.rs`.

## Attempts to break it

A second engineer, who did not write the fix, killed two or all three replicas 30 to 300 ms after each of four deletes of 58 MB beside a slot. The stream then had each
of the 24,000 deletions once, with its whole old row, in a gateway of 512 MB.

## Cost

A gateway needs room for such an epoch where its statements spill. A backup copies each new row once more.
