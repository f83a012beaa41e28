# A restored table filled another type's fields

Found by the tester of clients and connectors, a model.

## How it showed

After a composite type was made anew with its fields in another order, `restore --table` swapped and rounded them, and succeeded.

## Cause

A type that is gone is found by its name, and values travel as text. Only enums were compared.

## Fix

The type that is found must have the same fields, at every depth, and be of the same kind. I had overlooked the kind, and a tester of the fix put a domain in an enum's place. A wider precision passes if it is unlimited. Otherwise the restore fails before it writes, and names the type. No cost to reads or commits.

## Test

`tests/bugs/backup/a_restored_table_keeps_the_fields_of_a_type_that_was_made_anew.py`
