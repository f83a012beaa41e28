# A turn used up a lock timeout

## Who found it

A tester, a model.

## How it showed

A row's only writer got 55P03 while a serializable reader had a turn at the row.

## Cause

`NOWAIT` passed hints, but a wait whose `lock_timeout` was up did not.

## Fix

The last request of such a wait passes all hints, and only its refusal gives 55P03. That covers a contested query's hint too.

## Tries and cost

To leave the time behind a turn uncounted was considered. A checker's reply does not say who is a hint, and the writer would have waited for longer than it had allowed.

A writer can still time out behind another writer that is itself waiting for a turn.

## Test

`tests/bugs/locks/a_readers_turn_fails_no_writer_with_a_lock_timeout.py`, and `crates/sql/session/tests/turns.rs`.
