# A store in another region caught up too slowly

Found by the recorder's course for regions, and shown again by the tester of membership, a model.

## How it showed

At 70 ms, a store that had missed 200 MB was not ready 90 s after its return.

## Cause

It fetches a range's changes one page at a time. A page was 256 KiB, and so is all that a circuit through the switches carries in a round trip.

## Fix

Stores dial each other directly, so TCP's window applies. A peer's pages of changes and of the row log grow with the topology's distance, to four times the usual at 70 ms. The store was ready after 39 s, on a busy machine. The two changes were not timed apart.

## Tests

`tests/bugs/cluster/a_store_in_another_region_is_ready_within_ninety_seconds.py`.

## Other tries

By reading: a larger window for circuits changes the protocol, and commits would queue behind copies on the switches' one connection.

## Cost

A connection for each pair of stores that copy from each other.
