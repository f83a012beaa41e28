# A renewed function fails a check that casts

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

**This bug is open.**

## Who found it

The tester of the upgrade's renewals, a model.

## How it showed

The upgrade renewed a function that a domain's check calls. A table's check that casts to that domain stayed valid, and its old row then failed every update with 23514. A fix of that day caused it.

## Cause

The checks that are validated again leave out those that only cast to the domain.

## Fix

None was tried. The renewal stays, since without it a dump loses such a table's rows.

## Test

`tests/bugs/stored/an_upgrade_names_a_check_that_casts_to_a_domain_of_a_renewed_function.py` is expected to fail.
