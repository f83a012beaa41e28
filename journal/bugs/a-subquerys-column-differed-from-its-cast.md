# A subquery's column differed from its cast to the same length

Found by a reviewer of a nearby fix, a model.

## How it showed

Two groupings that PostgreSQL runs got 42803: `GROUPING(v::varchar(9))` of a subquery's `varchar(9)`, and a copy of a key of grouping sets that compares a row with a subquery.

## Cause

Only the length of a table's column was trusted. The copy had lost the marks of its casts, and the key had not.

## Fix

A length that a cast has given is trusted too. The copy is recognized, and so is refused with 0A000 as all such copies are.
It was not made to run: in a total PostgreSQL 15 computes it from whichever row it read last, so any answer of ours would differ. `queries/a_rare_spelling_of_a_key_is_grouped.py` stays marked for that.

Cost: none.

## Tests

The scripts `tests/stories/queries/recast_keys.story` and `tests/stories/differences/own_missing_forms.story`.
