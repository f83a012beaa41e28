# A join showed the wrong column of USING

## How it showed

An inner join of an `integer` with a `numeric` showed `1` where PostgreSQL shows `1.0`. A `char(3)` kept its padding. Under grouping sets with both sides as keys, the column was NULL in the wrong subtotal.

## Cause

We always showed the left side's column. PostgreSQL shows the right side's if only the left side's needs a cast.

## Fix

So do we, for the types whose equal values can look different, and under grouping sets. Other joins keep their plans.

## Tests

`tests/bugs/queries/a_join_shows_the_column_of_using_that_needs_no_cast.py`.

## Attempts to break it

None yet.

## Cost

Such a query can no longer group by the left side's column and show the joined one, or the reverse. It fails with 42803, as in PostgreSQL, even in a view that an earlier release stored.
