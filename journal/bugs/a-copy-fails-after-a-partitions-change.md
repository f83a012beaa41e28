# A COPY fails after a change of a partition

## Who found it

The fixer of transactions, a model, among variants of [a related bug](a-waiter-kept-its-outdated-plan.md).

## How it showed

Under PostgreSQL's READ COMMITTED, a `COPY` into a partitioned table gets 40001 if one of its partitions is being changed.

## Cause

It locks only the table that it names, and cannot be planned again once it has read its data.

## Fix

It locks each partition when its first row comes. Where keys are locked, a `COPY` into a table with partitions or triggers keeps its data (`copy/input.rs`), so it can be undone and planned again as any write is.

## Tries and cost

To lock all partitions first was considered and not built. A load into this month's partition would then wait for an index on last year's.

Such a `COPY` holds up to 16 MiB more, routes each row twice, and takes a round trip for each partition. Further data [goes to a file](a-long-copy-could-not-start-again.md). One at `REPEATABLE READ` still gets 40001.

## Test

`tests/bugs/transactions/a_copy_that_meets_a_partitions_change_goes_on.py`.
