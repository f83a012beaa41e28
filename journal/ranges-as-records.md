# Ranges as records

**The problem.** Ranges were the largest feature of PostgreSQL's regression scripts that we refused without having a reason to, and Django and Rails have fields for them.
**The decision.** A range is held as a record whose five fields order as PostgreSQL's ranges do, and a multirange as a record of ranges. Each operator is written once, on lists of spans.
**The number.** Twelve types, with no change to comparing, hashing, encoding keys or spilling. With some smaller functions they took the scripts from 73.7% to 75.8% of the same answers.

## The options

A new kind of value would have been smaller in memory and on disk: a stored range repeats the type of each field, about 60 bytes for two integers. But it would have needed
its own order, hash, key, cell and spilled form, all of which must agree. We weighed that on paper only.

The price of the record is that code which looks only at a value can mistake a range for a row. Four places did, two in JSON and two in PL/pgSQL. They now ask the type.

A bound is an edge between values, before or after one. Overlap, adjacency and emptiness are then plain comparisons of edges, with no cases for which end is included.

GiST and exclusion constraints are still refused, so nothing can yet forbid two bookings that overlap.

## The regression scripts

`scripts/compare-scripts` ran all 219 of PostgreSQL 15.18's. Statements that depend on an earlier refusal, about 10,000, are not counted. Whether one does is guessed from the names in it.

| | before, at 6f42df6 | after |
|---|---|---|
| Statements counted | 31,970 | 32,323 |
| The same answer or SQLSTATE | 73.7% | 75.8% |
| Refused with 0A000 | 21.3% | 19.5% |
| An error that is neither PostgreSQL's nor 0A000 | 1.00% | 0.73% |
| Not compared: plans, clocks, chance and files | 2.5% | 2.5% |
| A catalog that reads differently | 277 | 279 |
| Accepted, where PostgreSQL fails | 110 | 108 |
| A different answer | 95 | 84 |

We chose what to add by reading these same scripts, so the figure says less of other SQL than it seems to.

Most of the different answers depend on the order of rows that have none, on oids, on gaps in sequences, or on `SHOW transaction_isolation`. The others have [since been mended or refused](what-a-value-forgets.md).

What is still refused is mostly text search, partitions, extended statistics, row security, XML, rules, inheritance and polymorphic routines.
