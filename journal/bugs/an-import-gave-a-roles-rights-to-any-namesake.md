# An import gave a role's rights to any namesake

## How it showed

Found by a model that listed the known bugs. The members of a cluster's role got the rights of the source's role of that name. A source's role named `ledgerline` had its materialized view filled by the superuser.

## Cause

An existing role was taken for the source's by its name alone.

## Fix

The check and the cut-over refuse while it has a member, a login or an attribute that the source's lacks, and give the statement that mends it. To refuse every existing role was rejected, since the second database of one server needs the roles of the first. Passwords cannot be compared, so the report still names each namesake.

## Tests

- `tests/bugs/import/a_namesake_in_the_target_passes_on_no_imported_right.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants
