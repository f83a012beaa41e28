# A renamed column took no right away

Found by a tester of earlier fixes, a model.

## How it showed

After two columns had swapped names, an open transaction still read the secret one through a definer's function.

## Cause

Only the names of tables, views and routines were compared.

## Fix

A column of a table or a view that is renamed or dropped counts too, if a deciding body names both it and its relation. Counting every column would have failed the table's readers at each `DROP COLUMN`. It costs only when the schema has changed.

## Test

`tests/stories/privileges/revokes_in_open_transactions.story::a_renamed_column_stops_a_definers_reads_in_an_open_transaction`
