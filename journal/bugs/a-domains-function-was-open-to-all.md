# A domain's check ran a function that the role might not call

## How it showed

After `REVOKE EXECUTE`, the function still ran for a row that was read from text or JSON, for a variable, and for a column that was given
the domain.

## Cause

The test of a domain is bound once for all roles.

## Fix

It is kept with the routines that it calls, and those are asked for at each use.

## Tests

`a_domains_functions_are_asked_for_whichever_way_a_value_enters_it` in `crates/sql/session/tests/roles.rs`. `scripts/compare-rights`.

## Attempts to break it

A second engineer, who did not write the fix, tried a domain over the domain, rows from text and JSON, and a field of a variable. Each was
denied. Variables, parameters and results of a domain's type are refused anyway.

## Cost

None.
