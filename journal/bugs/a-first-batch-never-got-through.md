# The first batch of a rewrite never got through

## How it showed

A rewrite beside writers gave up with 40001 if they kept updating the table's first rows.

## Cause

A batch that has lost is made smaller, but the first never was.

## Fix

The first is too. So is a batch of any other build, once it has lost three times.

## Tests

- tests/bugs/schema/a_rewrite_beside_writers_gets_past_its_first_batch.py

## Attempts to break it

A second review ran two rewrites, an index build and a validation beside four writers, of which two kept to three rows. All four finished, and none of 5,598 updates was lost.

## Cost

None.
