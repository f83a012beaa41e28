# A domain's old value was refused in three more places

Found by a tester of the fixes, a model. These were gaps in [the fix for a domain's old values](a-domains-old-values-were-tested-again.md).

## How it showed

A value that was older than a `NOT VALID` check got 23514 when it was copied to a partitioned table, started a variable, or was passed by `USING`.

## Cause

None of the three knew that the value had its domain already.

## Fix

A declaration assigns as `:=` does. An argument of `USING` keeps its domain. A routed write spares a value that no trigger has changed, and only the checks that are `NOT VALID`.

The last two still test a NULL, and `USING` still tests the fields of a whole record. That is stricter than PostgreSQL, and was chosen so that no bad row gets in.

Cost: one more look-up of a plan for each such declaration and argument, which was not measured.

## Tests

`domains/checks_and_casts::a_domains_old_value_reaches_partitions_and_declarations`, and for what must still be refused, `domains/checks_and_casts::no_new_value_passes_for_a_domains_old_one`.
