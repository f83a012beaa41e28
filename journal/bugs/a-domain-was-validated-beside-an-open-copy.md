# A domain was validated beside an open copy of an old value

Found by a tester of the fixes, a model. It came with [the fix for a domain's old values](a-domains-old-values-were-tested-again.md).

## How it showed

`VALIDATE CONSTRAINT` and an open transaction that had copied an old value both committed. A stored row then broke a valid check.

## Cause

A write spares old values by the domain's flag, but is stopped only by a change of its table. A table that is newer than the check has its own copy marked as valid from the start, so it did not change.

## Fix

The validation counts every table with such a column as redefined. To mark the newer table's copy as not valid was rejected on paper: each way of making a column would have to remember it.

Cost: open writers of those tables get 40001 or are waited for, as those of older tables already were.

## Tests

`domains/checks_and_casts::a_validated_domain_has_no_old_value_that_an_open_copy_brought`, and `a_domains_validation_stops_an_open_copy_of_an_old_value` in `round_trips.rs`, with a mutant.
