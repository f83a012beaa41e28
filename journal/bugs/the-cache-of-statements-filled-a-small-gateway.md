# The cache of statements filled a small gateway

## How it showed

1,500 connections of one role sent 24,000 short queries that all differed. A gateway of 256 MB with 24 threads grew to 500 MB.
Since [the fix for tiny sessions](tiny-sessions-added-up.md) that role also got 53200, although it held nothing that it could let go.

## Cause

Each thread kept two generations of 16 MB of parsed statements, whatever the gateway's limit.

## Fix

A generation is at most an eighth of a thread's memory.

## Tests

`tests/bugs/limits/the_cache_of_statements_does_not_fill_a_small_gateway.py`.

## Attempts to break it

A second review ran 100 joins of 40 columns in turn on one connection. They took as much processor time with a limit of 256 MB as with the default, on a large machine.

## Cost

A gateway with less than 128 MB for each thread keeps fewer statements, and parses and plans more often. That was not measured.
