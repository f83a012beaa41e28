# A domain was dumped before the types in its functions

## How it showed

A dump did not restore if the body of a function in a domain's check named a type that pg_dump put after the domain. So it was with a table's check and another table's row type.

## Cause

`CREATE DOMAIN` binds that body at once, and `pg_depend` listed only the functions that it calls.

## Fix

It lists the types and the relations too, for tables as for domains.

## Tests

- tests/bugs/stored/a_dump_orders_a_domain_after_the_types_in_its_functions.py
- tests/bugs/stored/a_dump_orders_a_table_after_what_its_functions_name.py

## Attempts to break it

A second review dumped two tables whose checks name each other's row types, and a table whose check names one that was made again. Both restored.
The check of dumps in tests/applications/run is new and loosens nothing: a failed restore or a differing line fails it.

## Cost

None.
