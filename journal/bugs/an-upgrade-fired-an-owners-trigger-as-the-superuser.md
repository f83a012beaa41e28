# An upgrade fired an owner's trigger as the superuser

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

## Who found it

The tester of the upgrade's renewals, a model.

## How it showed

`upgrade` and `restore` ran a plain owner's code as the superuser while they moved the rows of a misread partition key. A fix of that day had caused it, and no release has it.

## Cause

The rows were moved in a function with the owner's rights. But a trigger could defer another to the commit, which is the superuser's.

## Fix

The upgrade moves no rows, and names a table that has any in the wrong partition. So [that bug](an-upgrade-passed-over-domains-columns-and-keys.md) is open again for such tables.

## Test

In `tests/bugs/access`, `an_upgrade_fires_no_owners_deferred_trigger_as_the_superuser.py` and `an_upgrade_fires_no_trigger_added_meanwhile_as_the_superuser.py`.
