# Unfinished rows of a COPY fill the gateway

## How it showed

Ten sessions of a role with no grant each sent 60 MB of one row to a `COPY` into a temporary table. A gateway of 256 MB took 621 MB, and refused none of them.
A thousand sessions with 2 MB each took a gateway of 1,024 MB to 2,308 MB. With whole rows they are refused, but a gateway of 256 MB still took 259 to 272 MB.

That is on 95d1de0c. The joining of short messages is not the cause: the ten sessions took 95cb781 to 645 MB.

## Cause

From reading the code: the decoder keeps up to 64 MiB of a row (`feed` in `executor/src/copy/format.rs`), and nothing asks for memory until the row is whole.
The messages are small and complete, so [the bound on unfinished ones](unfinished-messages-added-up.md) does not apply.

## Fix

**Open.** None has been tried. `copy_in` should reserve what its decoder holds before it adds a piece.

## Tests

`tests/bugs/limits/a_crowd_of_copies_stays_within_the_gateways_memory.py`, which is expected to fail.

## Attempts to break it

There is no fix to break.

## Cost

None.
