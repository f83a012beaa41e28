# A restriction came before an earlier cascade

## How it showed

A child referred to one parent with `RESTRICT`, and to another with `CASCADE`. A `DELETE` of both parents failed with 23503, although PostgreSQL came to the second one first and removed the child.

## Cause

Where no trigger can tell, we act key by key for all the rows. PostgreSQL acts row by row.

## Fix

If `RESTRICT` stops a deletion, and a later key acts on the same table, the remaining keys are taken row by row. Nothing has been written for the key that failed, so this only turns failures into successes.

Our order of rows is that in which the statement finds them, usually by primary key. PostgreSQL's is usually that of its heap, which we do not know. Where they differ, either may fail alone.
To accept every order would delete rows that PostgreSQL protects, so that is left open: `a_restriction_sees_the_rows_in_the_order_of_their_insertion.py`.

## Tests

`tests/stories/foreign_keys/actions_and_checks.story::a_cascade_for_an_earlier_row_comes_before_a_restriction`. 5,000 random statements on up to three tables were compared with PostgreSQL 15 and 4f9b8974, with the rows that they leave.
None that both run fails or leaves other rows. Of the 2,500 whose rows were inserted in the order of their keys, none that PostgreSQL runs fails.

## Attempts to break it

A second review raced 2,700 such deletions with a rival that added or moved a child, at each isolation level and under both kinds of READ COMMITTED. None left an orphan.
Of 700 random statements on schemas with both keys, 69 now run as in PostgreSQL, and none leaves other rows. Three now pass that it fails in each order of rows that was tried.
All three also have a `NO ACTION` key, which we have always checked after the cascades: `a_key_is_checked_before_a_later_rows_cascade.py` is marked for that.

## Cost

Such a statement looks for the children of each parent on its own, as PostgreSQL does, also if it then fails. Without an index that is a scan for each.
On a busy machine, with 10,000 children and only the last parent protected, the refusal took:

| parents | index | 4f9b8974 | now | PostgreSQL 15 |
|---|---|---|---|---|
| 100,000 | yes | 0.8 s | 8 s | 0.7 s |
| 5,000 | no | 0.04 s | 8 s | 5 s |
| 100,000 | no | 0.4 s | over 25 s | over 25 s |

`statement_timeout` ends it on time.
