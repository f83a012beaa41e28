# Rows arrived where nothing could refuse them

## How it showed

Three kinds of statement took a gateway far past `--gateway-memory`: a first read of hundreds of very long rows, a list of keys beside a range, and a lock on thousands of wide rows.

## Cause

A statement's memory is checked while it runs. Its rows arrive while it waits, and each of the three asked for hundreds of megabytes at once.

## Fix

The limit is now also kept where answers arrive, whatever asked for them. Beyond 16 MiB, an exchange with storage fails with 53200 if the process has no room.
And an unordered list of keys is fetched in pieces even beside a range, so that one succeeds.

The first try had only those two. Two reproductions still failed, at 472 and 478 MB of 256. Each replica may owe 1,024 answers, which all arrive in one turn, also after their statement has failed.
That window now holds 8 MiB, by the size of the last few answers. All three then held in three runs of three.

## Test

`limits/a_first_piece_of_very_long_rows_stays_within_the_gateways_memory.py`, `limits/keys_beside_a_range_stay_within_the_gateways_memory.py` and `limits/locking_thousands_of_wide_rows_by_key_stays_within_the_gateways_memory.py`.
