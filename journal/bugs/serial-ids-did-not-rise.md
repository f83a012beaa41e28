# Serial ids did not rise in time

## How it showed

A ledger took its running balance from the entry with the highest id. One client made 200 deposits of 1, through two connections in turn, and the balance was 110. There was no fault and no concurrency.

## Cause

Each gateway thread took a block of any busy sequence, unless it said `CACHE 1` in so many words. So an entry that was made after another had committed could get a lower id.
In PostgreSQL a `serial` has a cache of 1, and applications rely on that. The manual warned of it, which made the balance no more right.

## Fix

One checker hands out a sequence's numbers, and only a `CACHE` above 1 takes blocks. [One owner for a sequence](../one-owner-for-a-sequence.md) has the design, its proof and its cost.

That also mends a second case. With `CACHE 1`, a statement that had drawn more than 64 numbers kept its block even after it had waited for a lock.

## Tests

In `tests/bugs/outcomes`: `a_ledgers_last_entry_by_serial_id_is_its_latest`. All of `crates/sql/session/tests/serials.rs`.
The simulator's scenario `serials`, with the mutants of `mutants/sequences.txt`. The check of the promises draws from a sequence with no options.
