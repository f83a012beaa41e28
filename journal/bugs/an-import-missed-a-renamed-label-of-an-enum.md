# An import missed a renamed label of an enum

## How it showed

Found by the testers of connectors and of open leads, both models. After a label was renamed and its name used again, a cut-over with `--no-compare` left a row with another value than the source had.

## Cause

A table's fingerprint lacked the labels of its types, so the table did not count as altered.

## Fix

The fingerprint has the labels and their row versions, also within arrays, domains, ranges and composite types.

## Tests

- `tests/bugs/import/an_import_keeps_the_label_of_an_enum_that_is_renamed_and_used_again.py`
- `tests/bugs/import/an_import_follows_a_renamed_label_of_an_enum.py`

## Cost

After any change to an enum, the cut-over compares the tables that use it.
