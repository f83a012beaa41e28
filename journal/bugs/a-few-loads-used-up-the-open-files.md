# A few loads used up the open files

## How it showed

The tester of size and age, a model, ran five loads of 10 MB under a limit of 1,024 open files. All three stores then died of "Too many open files", again and again.

## Cause

Each load through files adds up to 256 tables to a store, and RocksDB kept every table open.

## Fix

A store with more tables than a quarter of the limit keeps only half the limit open, whether it reaches that number while it runs or starts with it. Other stores are as they were.

## Tests

- tests/bugs/storage/a_few_loads_do_not_use_up_the_stores_open_files.py

## Cost

Such a store finds a damaged table when it first reads it, and not at its start. Small tables are still not merged.
