# Narrow rows were too many for a load

## How it showed

`COPY` of 4.4 million integers into an empty table failed with 53200, although a load may be of any size.

## Cause

A load stays an ordinary write while its rows have few bytes. But an ordinary write takes some 300 bytes of memory for each key, however narrow its row is.

## Fix

A load is also staged once its keys are too many for the statement's memory.

## Tests

`a_copy_of_narrow_rows_may_be_of_any_size` in tests/bugs/limits.

It used to want an answer to its first read, and so failed on a busy machine. Its load is now one large commit, which took each storage process 1.3 to 1.5 s of processor time to apply, and 3.4 s by the clock at a load average of 90.
A read that has waited 2 s [must fail](../../docs/promises.md) with 40001. So the test now repeats the read after that one error, for up to 30 s. The load is still made once, and the count must be exact.

## Attempts to break it

A second engineer, who did not write the fix, loaded 400,000 rows with 64 MB into tables with no key, with two, with a row already, and in a publication,
and by `INSERT … SELECT` and `CREATE TABLE AS`. All arrived.

## Cost

A load of just over 2.8 million keys, which may have fitted, now replaces its table, and so conflicts with other writers.
The documents of 0.3 promised an ordinary write up to 200 MiB, which [a later fix](a-load-of-narrow-rows-lost-to-a-writer.md) brought back for most tables.
