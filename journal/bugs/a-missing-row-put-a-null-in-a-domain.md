# A missing row put a NULL in a domain

Found by a tester of the fixes, a model. It came with [the fix for a domain's old values](a-domains-old-values-were-tested-again.md).

## How it showed

A `SELECT … INTO` or a loop that found no row set a variable of a `NOT NULL` domain to NULL. An `INSERT` then stored it.

## Cause

The NULL was given the `Origin` of the query's column, though no column had given it. So it was not tested.

## Fix

It has no origin, and is tested. A whole record still becomes a row of NULLs untested, as in PostgreSQL, since `IF NOT FOUND` relies on that.

Nothing else was tried. Cost: none.

## Tests

`domains/checks_and_casts::a_select_into_that_finds_no_row_puts_no_null_in_a_domain`, and the story `tests/stories/domains/old_values_of_domains.story`, with a mutant.
