# A row that an `UPDATE` had only looked at stayed locked

## How it showed

`SKIP LOCKED` passed over a row, and `NOWAIT` failed on it, while another statement ran whose condition had rejected that row. A developer, a model, found it in 0.5.0 by reading for variants of [the foreseen lock](a-foreseen-lock-was-a-real-one.md).

## Cause

A statement requests a row's lock beside the read of that row. If it then rejected the row, it gave the lock back only at its end. Even a quick statement held it for a round trip.

## Fix

The checker recalls such a lock too, before it refuses anybody, and when a waiter asks again. The gateway gives back those that the statement has not wanted yet, and then ignores their grants.
A waiter's first request recalls nothing. Buyers who come together would otherwise take each other's places in the queue of a seat.

## Tests

The story `a_lock_that_was_requested_beside_a_read_is_nobodys_until_it_is_wanted`.

## Cost

A checkout sends no further message, and keeps a copy of the keys until it wants them. The first `NOWAIT` or `SKIP LOCKED` that meets a transaction's lock waits for a round trip to its gateway.

An ordinary writer still waits behind such a lock until it asks again, which is after 0.1 to 0.8 s, or 3.2 s at a checker that is behind. And an upgrade of a lock or a hint that the transaction already has is not recalled.
