# Writers passed a waiting change of their table

## Who found it

A tester, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, writers that came after a waiting `ALTER TABLE` went first, so it waited for several generations of them.

## Cause

A table's lock has eight stripes, and the change queued for one at a time.

## Fix

While it waits for one stripe, it stands in the queues of all (`locks/stripes.rs`). It first takes the one key that all strong modes have, so two changes never hold each other's stripes.

## Tries and cost

To have checkers queue a request at all of its keys was considered. The stripes are at several checkers, so two changes could have arrived in different orders.

A strong lock of a table takes one more round trip. No message changes. A change that has had to give way in a cycle of waits still lets others pass.

## Test

`tests/bugs/locks/later_writers_queue_behind_a_waiting_change_of_their_table.py`.
