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

A second reader compared 1,400 queries and plans with PostgreSQL 15 and 782cca0b, over 13 types and domains, with grouping, `DISTINCT`, windows and locks. None that both ran was rejected or got a worse answer.

A view of 782cca0b failed if it took the joined column and the left one for the same. Stored SQL that is rejected for that is now bound again with the left side's column
(`tests/bugs/stored/a_stored_view_may_group_by_the_left_column_of_using.py`).

## Cost

Such a query can no longer group by the left side's column and show the joined one, or the reverse. It fails with 42803, as in PostgreSQL. Stored views go on working.

A condition or an order on the joined column now goes by the right side's index, and no longer by the left side's.
