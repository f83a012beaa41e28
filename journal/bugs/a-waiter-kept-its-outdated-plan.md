# A waiter kept its outdated plan

## Who found it

The tester of public reports, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a write through a partitioned table waited for a change of one partition, and then got 40001.

## Cause

Only the wait for a table that the statement names led to a new plan. The same held for tables that a trigger or a routine writes.

## Fix

A statement that writes or locks, and meets a change of schema, is undone together with its guards. It is planned again at a fresh snapshot, up to 16 times.

## Tries and cost

To lock all partitions in advance would make every insert wait for a change of any of them.

## Test

`tests/stories/waits/rechecked_rows.story::a_writer_that_waited_for_a_partitions_change_goes_on`, and `crates/sql/session/tests/after_waits.rs`.
