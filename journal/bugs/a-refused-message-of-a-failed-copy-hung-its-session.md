# A refused message of a failed COPY hung its session

## How it showed

A `COPY` in a transaction block failed on a gateway that was short of memory. The session then answered nothing, not even `ROLLBACK`.
At first that took messages of over 1 MB, or an eviction. Once [a crowd's messages were refused from 4 KB up](the-allocators-waste-was-ignored-below-half.md), ordinary clients met it.

## Cause

A client goes on sending data after its `COPY` has failed, and that is dropped. But a message that was refused for want of memory counted as an error whatever its type.
As after any error in an extended query, all was then skipped until a Sync, and a client of simple queries sends none.

## Fix

Data that comes after its `COPY` is dropped in silence, whether or not there was room for it.

## Tests

`tests/bugs/limits/a_session_goes_on_after_its_copy_is_refused_in_a_transaction.py`

## Attempts to break it

We repeated the load that had hung. Of 3,183 such transactions of a crowd's role, 921 were refused and left no row, and the others left all of theirs.

A second review sent refused data and refused `CopyFail`s in ten exchanges: simple and extended, in a block, alone, under a savepoint, after a bad row, in the second `COPY` of a query, and with no `COPY`.
Each failed `COPY` gave one error and left no row, and each session went on.

## Cost

None.
