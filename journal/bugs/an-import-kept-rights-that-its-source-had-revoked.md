# An import kept rights that its source had revoked

## How it showed

Found by the tester of open leads, a model. A role whose rights on a schema or a sequence were revoked during an import had them again in the target.

## Cause

The cut-over compared two dumps. It left those grants out, because closing the source revokes some of them.

## Fix

`mending/rights.rs` reads owners and privileges from both catalogs by one query, and applies the difference in the commit that opens the target. A revoke or a change of owner must succeed, and a refused grant is named. Policies are dropped and made anew in that commit.

| how to read the rights of a closed source | verdict |
|---|---|
| Store them just before closing | An importer that is killed and closes again must tell whether the stored ones still count |
| Parse the function that would grant them again | A second reader of that text |
| **Call that function, read, and roll back** | Built. It is called only if its owner has the rights of the importer's user, which now also holds for opening the source again |

## Tests

- `tests/bugs/import/a_schema_that_is_closed_during_an_import_stays_closed.py`
- `tests/bugs/import/rights_and_partitions_that_change_at_random_are_imported.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants

## Cost

Several queries of both catalogs, and two statements for each policy, while writes are stopped. A grant or a policy that the operator made only in the target is removed at the cut-over.
