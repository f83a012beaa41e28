# The gateway's cache did not count keys

The tester of the gateway's cache, a model, found it (S4). 0.5.0 has it too.

## How it showed

Inserts of index entries of 8,000 bytes took a gateway that only read to over 510 MB, with a limit of 256. Its cache claimed 10 MB, and a modest query there got 53200.

## Cause

A version was counted as 160 bytes and its row. An index entry's columns are in its key.

## Fix

Each version is also charged twice for the part of its key that does not fit in place: once for the tree, and once for the queue of what is to be trimmed.

## Cost

A cache holds fewer rows with long keys. Those of up to 32 bytes count as before.

## Tests

`a_long_key_counts_for_as_long_as_it_is_kept`, and `tests/bugs/limits/long_index_entries_in_a_hot_part_take_no_gateway_past_its_memory.py`.
