# A domain's old values were tested again

Found by a tester of the fixes, a model. Both bugs came with `ALTER DOMAIN … NOT VALID`, which 0.4.0 refuses.

## How it showed

- A row that was older than such a check failed every routine that read it, every copy of it, and the refresh of a materialized view.
- The check could be added before `upgrade`. 0.4.0 took it for valid, so its dump restored the table empty.

## Cause

A value was tested wherever it was assigned, even if it had the domain already. PostgreSQL tests only a value that enters the domain. And nothing waited for version 9.

## Fix

- A routine knows where each value comes from (`Origin`), and does not test it against the domain that it has.
- A write or a call spares such a value the domain's checks that are `NOT VALID`. To spare it the valid ones too was rejected: one expression that is wrongly taken to have the domain would then store a bad row.
- So an old value can reach a column that is newer than the check, and `VALIDATE CONSTRAINT` now reads those too.
- `NOT VALID` is refused until the cluster is upgraded.

The result of an immutable function that is inlined is still tested in full.

Cost: an import of a domain whose check reads the clock needs an upgraded cluster. Each assignment and `RETURN` in PL/pgSQL looks its plan up once more, which was not measured.

## Tests

`domains/checks_and_casts::a_value_that_is_older_than_its_domains_check_can_be_read`, and the story `tests/stories/domains/old_values_of_domains.story`, which has a mutant.
