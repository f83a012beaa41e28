# An import read its roles only once

## How it showed

Found by the testers of rights and of connectors, both models. A login or a membership that the source took away during an import was back after the cut-over.

## Cause

Roles were read at the start, and were no part of the outline that the cut-over compares.

## Fix

`accounts.rs` records each trait of a role with the statement that takes it back. The commit that opens the target reads the source again, and applies the difference. To put roles in the outline was rejected: every new partition needs `--accept-schema-changes`, which would pass over them too.

## Tests

- `tests/bugs/import/a_role_that_is_shut_out_during_an_import_stays_shut_out.py`

## Cost

A few queries while writes are stopped, and a table in the import's state. An import that 0.4.0 began has no record, so its roles are not brought up to date.
