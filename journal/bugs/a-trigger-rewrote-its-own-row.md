# A trigger rewrote its own row

## How it showed

A statement changed a row that its `BEFORE` trigger had rewritten with the values that it had. PostgreSQL fails with 27000.

## Cause

Only values counted. [A check of all writes](keys-were-checked-after-the-cascade.md) had been undone, since it depended on the order of rows.

## Fix

A row counts as changed if it is written while its own triggers run (`before_row`). Those come just before its change in any order.

**A row that another row's trigger has rewritten is open:** `a_cascade_fails_where_postgresqls_does.py`. PostgreSQL runs that very cascade if the two tickets are inserted in the other order.
Both orders leave the same stored rows here, which are kept by their keys. So no check can tell the two apart, unless each row stores where PostgreSQL's heap would have it.

## Tests

`tests/stories/triggers/firing_order.story::a_row_that_a_trigger_has_rewritten_is_not_changed_again`.

880 combinations of triggers, earlier writes and statements were compared once with PostgreSQL 15. None that both had run fails.

## Attempts to break it

A second review had four sessions update, upsert and merge one row at PostgreSQL's READ COMMITTED. Its trigger locked it, referred to it, undid a write to it and wrote another row. None failed, and no change was lost or repeated.

## Cost

Such statements now fail, as in PostgreSQL. A row with a `BEFORE` trigger takes one more lookup among its transaction's writes.
