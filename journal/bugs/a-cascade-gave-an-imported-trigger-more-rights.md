# A cascade ran a stranger's imported trigger as the superuser

## How it showed

A role's trigger on her own table changed prices when the application deleted a cart.

## Cause

A foreign key's action now runs as its table's owner, and an import gives every table to the user of `--to`.

## Fix

If an action would run a table's triggers or defaults, the statement that adds the key also gives the table back to its owner. That is not
done for a superuser, the database's owner or the user of `--from`, whom an import trusts.

## Tests

`tests/bugs/import/an_imported_trigger_gains_no_rights_from_a_cascade.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a statement's trigger under `SET NULL`, a cascade of two steps, and a trigger on one
partition. None changed what its owner could not.

## Cost

Such an owner's role must be created in the target first, as for a `SECURITY DEFINER` function.
