# A cut-over overlooked another order of fields

## How it showed

Found by the tester of clients and connectors, a model. The source swapped the names of two fields of a composite type. After the cut-over, each stored latitude was the longitude.

## Cause

Columns were compared by name, and rows by their text.

## Fix

[The dumps are compared](a-cut-over-overlooked-whole-kinds-of-object.md), and they have the order of fields and of columns.

## Tests

- `tests/bugs/import/a_cut_over_notices_another_order_of_fields.py`
