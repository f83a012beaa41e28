# An import left out roles in silence

## How it showed

Found by an earlier tester, a model, as a lead. A role with only `CONNECT`, or only the rights of `PUBLIC`, was neither created nor named. Nor was a `BYPASSRLS` that a role gained during the import.

## Cause

Only the roles that the database's objects name were read, and the cut-over dropped its remarks.

## Fix

The first is created. The second is named, since every login of the source's server would otherwise get one in the cluster. The cut-over prints its remarks, and names a role's setting that the target lacks in place of failing on it.

## Tests

- `tests/bugs/import/an_import_names_the_roles_and_attributes_that_it_leaves_out.py`
