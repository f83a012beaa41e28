# A cascade had a queue for each table

## How it showed

If several parents had children in two tables, the triggers of one table all fired before those of the other. Under a `MERGE` that both updated and deleted parents,
the children's triggers for the statement came too late.

## Cause

Changed children were gathered by table, and actions went row by row only if the parents' own table had a trigger. PostgreSQL has one queue of all that is to fire.

## Fix

`foreign/turns.rs` keeps that queue whenever a trigger could tell. Each action adds its rows, and then a turn for its table's triggers for the statement. That turn lapses if
another action comes to the table first. Where no trigger is left to tell, the rest is done at once, as before.

Keys act in the order of their oids, as in PostgreSQL. Ours need not follow the order of creation if different sessions made the keys.

## Tests

`tests/bugs/queries/triggers_keep_their_order_in_every_cascade.py` and `tests/stories/foreign_keys/cascades.story`.

## Attempts to break it

We compared 1,500 random cascades over up to five tables with PostgreSQL, by the order of the triggers and the rows that each saw.
All agreed, but for 47 that PostgreSQL failed with 23503. It checks a row's other keys in the middle of a cascade, and we checked them at the end.

A second review ran 1,776 random cascades with `SET DEFAULT`, deferred keys, and `BEFORE` and `AFTER` triggers that write other children. None left an orphan, and where both succeeded the rows were PostgreSQL's.
27 succeeded where PostgreSQL fails with 23503, and 5 where it fails with 27000. The former were [mended later](keys-were-checked-after-the-cascade.md), and the latter are open. In 34 both failed, with those two codes exchanged.
Under PostgreSQL's READ COMMITTED, 64 cascades beside a rival that changed, moved, added or deleted a child all ended as in PostgreSQL.

## Cost

If only a table further down has a trigger, the actions are now taken for one parent at a time. The children are still read at once, unless a trigger changes their table meanwhile.
Deleting 2,000 parents with one child each took 0.13 s, and 0.18 to 0.24 s with two keys, where it took 0.09 s (single runs on a busy machine).
