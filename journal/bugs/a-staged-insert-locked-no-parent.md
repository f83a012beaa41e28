# A staged insert locked no parent

## Who found it

A tester, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction truncated a table and inserted 700 kB. A rival deleted the rows' parent without waiting, and the load's `COMMIT` got 40001.

## Cause

Such a load is staged, and its foreign keys were checked as a new constraint's are, without locks.

## Fix

The check of a staged `INSERT` into an empty table locks each parent. After a wait only that batch is checked again.

## Tries and cost

To run the whole statement again after a wait was considered. Each busy parent would have cost a whole load.

It takes a round trip for each batch with new parents, and locks 262,144 of them at most. A load that copies its table's old rows still locks none, or it would hold their parents too.

## Test

`tests/stories/waits/rechecked_rows.story::a_staged_insert_holds_its_parents_at_read_committed`.
