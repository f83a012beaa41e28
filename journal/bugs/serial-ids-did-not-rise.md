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

## A second reading

It found one wrong answer in the first version: `last_value` went back, so a job that takes a table's new rows up to that id saw 20 of 25. 2e7ed7b9 mends that, and `no_number_is_drawn_below_a_last_value_that_was_shown.py` guards it.
No number was repeated, and none came out of order:

| what was tried | result |
|---|---|
| One client on three connections beside PostgreSQL 15, 6,347 random statements at every level: batches, cursors, pipelines, `COPY`, triggers, savepoints, `setval`, `ALTER`, cycles | Apart from refusals with 0A000, one differed. A `DO` that altered its sequence ended 300 numbers away, as it would if it was run again. That cause was not confirmed |
| Eight clients with 14 kinds of statement, among them row versions, deltas, foreign keys and deposits under a lock, beside `setval` and `ALTER`. Two of four runs had 75 pauses, kills and changes of `scale` | 140,004 numbers rose in real time, and each above all that its statement had read |
| The same under 52 faults after 2e7ed7b9, with `last_value` judged too | So did 33,448 more |
| Each of four machines cut off with its gateway and checker, with transactions and cursors open there | All 48 later calls got numbers above those drawn meanwhile on the other side |
| A killed directory of e0bd83f0, with blocks out and an open `ALTER`, opened in place. Then online changes of schema beside writers and an unread replication slot, two restores, a dump and a template | Each went on above the highest id |
| `REVOKE` and `DROP SEQUENCE` during a transaction | 42501 and 40001 |

One guess was wrong: that a restarted gateway could repeat a request's id, and get its old numbers again. A gateway has a new node id at each start.

Of 16 ways to draw 5,000 numbers, separate `INSERT`s in one transaction lost most, since each now has a round trip: a pipeline took 1.4 s, against 0.4 s on e0bd83f0. Those are single runs on a busy machine.
