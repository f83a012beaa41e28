# A snapshot of a silent gateway failed with an error that nobody retries

## How it showed

`SET TRANSACTION SNAPSHOT` failed with 55000 while the exporter's gateway did not answer.

## Cause

The check that a snapshot [was really exported](a-snapshot-that-nobody-exported.md) gave that code for a passing fault.

## Fix

It fails with 40001.

## Tests

`a_snapshot_of_a_silent_gateway_fails_retryably.py` in `tests/bugs/outcomes`.

## Attempts to break it

A second review read the change. A name that nobody exported gives this code only while a gateway is silent, and a retry then gives the true answer.

## Cost

None.
