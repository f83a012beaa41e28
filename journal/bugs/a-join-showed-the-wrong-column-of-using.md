# A join showed the wrong column of USING

## How it showed

An inner join of an `integer` with a `numeric` showed `1` where PostgreSQL shows `1.0`. A `char(3)` kept its padding. Under grouping sets with both sides as keys, the column was NULL in the wrong subtotal.

## Cause

We always showed the left side's column. PostgreSQL shows the right side's if only the left side's needs a cast.

## Fix

So do we, for the types whose equal values can look different, and under grouping sets. Other joins keep their plans.

## Tests

`tests/stories/queries/joins_and_alternatives.story::a_join_shows_the_column_of_using_that_needs_no_cast`.

## Attempts to break it

A second review compared 1,400 queries and plans with PostgreSQL 15 and 782cca0b, over 13 types and domains, with grouping, `DISTINCT`, windows and locks. None that both ran was rejected or got a worse answer.

A view of 782cca0b failed if it took the joined column and the left one for the same. Stored SQL that is rejected for that is now bound again with the left side's column
(`tests/stories/views/stored_and_writable_views.story::a_stored_view_may_group_by_the_left_column_of_using`).

Another review made 44 views with 782cca0b and read them after the upgrade, and again after renames. They had windows, grouping sets, correlated and lateral subqueries, recursion and locks. Rights, dependencies and a parameter were tried too.
One gave a wrong answer: a rejected subquery left its `WITH` in sight, and the second binding read that in place of an outer one of the same name. Those names are now forgotten first
(`tests/stories/views/stored_and_writable_views.story::a_stored_view_that_is_bound_again_reads_the_same_with_query`). A further reader checked that mend (0cf942af) by reading only, and found nothing.

A further reader compared 240 queries with PostgreSQL, and those that ran as views too. An inner `WITH` hid an outer one or a table, in a recursion or beside a volatile one, under four ways of joining.
Each that PostgreSQL runs gave its rows. Twenty that it rejects for their grouping or order are run here.
All have an outer join whose column loses its side's precision, and that **is open**: `tests/bugs/queries/an_outer_joins_column_of_using_is_told_from_its_sides.py`. Their rows are right, and to reject them would fail queries that work.

## Cost

Such a query can no longer group by the left side's column and show the joined one, or the reverse. It fails with 42803, as in PostgreSQL, also in a function whose body is a string. Stored views go on working.
Each such query that is nested in another doubles the work of binding the view, which the limit on a statement's size bounds: 12 levels were read, and 15 failed with 54001 within a second.

A condition or an order on the joined column now goes by the right side's index, and no longer by the left side's.
