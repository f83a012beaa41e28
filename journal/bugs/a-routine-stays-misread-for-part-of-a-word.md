# A routine stays misread for part of a word

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

**This bug is open.**

## Who found it

The tester of the upgrade's renewals, a model.

## How it showed

The word `subtotal` in a check's function kept the upgrade from renewing `total()`, with no notice.

## Cause

`relied_on` looks for names anywhere in a body's text.

## Fix

None was tried. Matching whole words should do.

## Test

`tests/bugs/stored/an_upgrade_renews_a_routine_whose_name_is_part_of_another_word.py` is expected to fail.
