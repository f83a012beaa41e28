# An import did not compare generated columns

## How it showed

The target computed other values than the source had stored, and the import said that both sides had the same rows.

## Cause

The comparison read only the columns that are copied.

## Fix

It reads all. The check also says if `lower` and `upper` will differ.

## Tests

In `tests/bugs/import`: `import_compares_generated_columns.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a generated column whose function was replaced and put back within one transaction of the stream, so that the schema looked unchanged. The cut-over was called off.

## Cost

A source whose stored values differ from their expressions must be updated before it can be imported.
