# An export encoded its prefix

Found by the tester of outside assumptions, a model.

## How it showed

Files for `münchen` were stored under `m%C3%BCnchen`.

## Cause

The library percent-encodes a path that is made from a string.

## Fix

An export takes its prefix as written. Backups keep the encoded one, because existing ones are there.

## Test

`feed/an_export_is_stored_under_the_prefix_that_was_named.py`.
