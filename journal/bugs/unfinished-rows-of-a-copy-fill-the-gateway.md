# Unfinished rows of a COPY fill the gateway

## How it showed

Ten sessions of a role with no grant each sent 60 MB of one row to a `COPY` into a temporary table. A gateway of 256 MB took 621 MB, and refused none of them.
A thousand sessions with 2 MB each took a gateway of 1,024 MB to 2,308 MB. With whole rows they are refused, but a gateway of 256 MB still took 259 to 272 MB.

That is on 95d1de0c. The joining of short messages is not the cause: the ten sessions took 95cb781 to 645 MB.

## Cause

The decoder keeps up to 64 MiB of a row (`feed` in `bulk/src/copy/format.rs`), and nothing asked for memory until the row was whole.
The messages are small and complete, so [the bound on unfinished ones](unfinished-messages-added-up.md) does not apply.

## Fix

The decoder asks the governor before it adds each piece to its buffer, in every format. A `COPY` that cannot have the memory fails with 53200.
The ten sessions now take the gateway of 256 MB to between 194 and 206 MB, and a thousand with 500 KB each to between 225 and 251 MB.

A thousand sessions that send whole rows still took it to between 260 and 273 MB. That had [another cause](the-allocators-waste-was-ignored-below-half.md).

## Tests

In `tests/bugs/limits`:

- `unfinished_rows_of_copies_stay_within_the_gateways_memory.py`
- `a_copy_is_refused_before_its_unfinished_row_fills_the_gateway.py`

## Attempts to break it

A second review tried honest loads before and after the fix, on gateways of 256 and 768 MB: 12 to 160 MB of short rows (512 MB on the larger),
single rows of 5 to 60 MB, statement limits of 1 and 8 MB, and 4, 16 and 100 loads at once. The same loads were accepted and refused.
A cancel, a timeout and a `CopyFail` in a row of 20 MB left no rows and a usable session, and the gateway's memory did not keep growing with more of them.
The two cases that left the marked test are unchanged. The attempt confirmed [an older bug](a-long-row-of-a-copy-was-measured-with-its-followers.md).

## Cost

None known. The buffer grows as it did, and was already counted once its row was whole. A row of 64 MiB still loads on a gateway of 768 MB, in each format.
