# Narrow rows were too many for a load

## How it showed

`COPY` of 4.4 million integers into an empty table failed with 53200, although a load may be of any size.

## Cause

A load stays an ordinary write while its rows have few bytes. But an ordinary write takes some 300 bytes of memory for each key, however narrow its row is.

## Fix

A load is also staged once its keys are too many for the statement's memory.

## Tests

`a_copy_of_narrow_rows_may_be_of_any_size` in tests/bugs/limits.

It fails on a very busy machine, where its first read gets 40001: the load is one large commit, which takes each storage process 0.7 to 1.5 s of processor time to apply, and a read waits only 2 s.
So 6e55ee29 had it repeat that read for 30 s. A second review judged that the test was not wrong, and the replacement less strict: a lone read is promised to need no retry (D36), and a load
of four million rows breaks that with no other work beside it. The single read is back, and the test now says that it judges a time, so it runs alone.
The broken promise is [an open bug](a-read-of-a-new-long-row-timed-out.md), with a marked test of its own.

## Attempts to break it

A second engineer, who did not write the fix, loaded 400,000 rows with 64 MB into tables with no key, with two, with a row already, and in a publication,
and by `INSERT … SELECT` and `CREATE TABLE AS`. All arrived.

## Cost

A load of just over 2.8 million keys, which may have fitted, now replaces its table, and so conflicts with other writers.
The documents of 0.3 promised an ordinary write up to 200 MiB, which [a later fix](a-load-of-narrow-rows-lost-to-a-writer.md) brought back for most tables.
