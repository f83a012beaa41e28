# The filling of an index failed the table's writers

## Who found it

A tester, a model, saw it once. The fixer of transactions, a model, made it repeat.

## How it showed

Under PostgreSQL's READ COMMITTED, 114 of 1,476 transactions got 40001 on an entry of an index that was being built.

## Cause

A writer deleted the row's old entry without a lock, unless the index was unique. The filling added that entry before the writer committed.

## Fix

The filling only requires its entries to be unchanged, and loads them. So it still loses to a writer that commits first, and one that commits later does not notice it. That holds at every level.

## Tries and cost

The first try had writers lock the entries that they delete. The filling then starved, and the build failed with 40001 in the new test.

The same lead told of a pipeline that was not retried after `ALTER POLICY`. 2,714 pipelines beside 342 such changes all succeeded.

## Test

`the_filling_of_an_index_fails_no_writer` in `crates/sql/session/tests/after_waits.rs`.
