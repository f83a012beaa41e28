# Everyday queries that read too much

**The problem.** A trial of 28 applications left 19 reproductions of queries that read a whole table or took quadratic time. The worst was `id = ANY($1)`, which the manual recommends: 7 s for 20,000 ids.
**The decision.** Each got a small rule of its own, and the `twins` fuzzer got each shape first, beside a spelling that allows no shortcut. 18 of the 19 now hold.

## The rules

| query | cause | rule |
|---|---|---|
| `= ANY($1)`, `IN ($1, $2, …)`, `(a, b) IN (SELECT …)` | Only a constant list was bisected, and a list of parameters was built anew for each row | A list that does not depend on the row is computed once. Any list is sorted once it has been walked three times |
| A moving total | Each frame was added up afresh | Two stacks of states, for the aggregates whose states can be joined exactly |
| A page of a running total, `lag` or `lead` | The whole partition was read first | Under a `LIMIT`, the first 32 rows are computed, then four times as many, and so on |
| `ORDER BY … LIMIT`, `min` and `max` over `UNION ALL` or partitions | Branches were given no order | They are merged, if an index orders at least one |
| A page with a join to partitions | Only a bare scan could be looked up | A batch has a reader for each row and each partition that pruning leaves |
| A page with `NOT EXISTS` | An anti-join never counted as stopping early | It counts as a left join does |
| A join with a range of hours | A hash join without a key was costed as if it had one | It costs a pass for each left row |
| A join through `unnest` or `LATERAL` | The order began at a table from which only a cross product led on | Such a start comes last |
| `IN (SELECT …)` in a write of one row | A write's input has to stay a bare scan | It becomes an `EXISTS` |
| A left join that nothing reads | There was no rule | It is dropped if a unique key allows one partner at most |
| A function in SQL, `NOT MATERIALIZED` | Neither was inlined | Both are |
| `buyer = me() OR …` | The contest of indexes tested no condition that has a call | It tests those whose calls do not depend on the row |
| `ids := ids \|\| n` in a loop | An array's value has no room to grow | The elements move to a vector until the variable is read |
| A new partition | Every sibling was made like its parent again | Only a change of the parent's shape does that |
| A catalog query about one table | All rows of each system table were made | An equality on a key is handed down. After 48 such searches the table is made whole, and hashed |

## What each gains

These are the last 15 lines of [`benchmarks/queries`](../benchmarks/queries), and one with a computed list, on 100,000 orders. An ordinary role ran them on loopback, on eight cores. Each figure is the best of up to five runs in milliseconds, and both rounds are given.
The old binary is optimized, and the new one is not, so the gains are understated. Each query meets one rule.

| query | PostgreSQL 18 | before | after |
|---|---|---|---|
| 20,000 ids from a subquery's array | 9.5 | 3,547, 3,587 | 51, 43 |
| 10,000 ids from `string_to_array` | 4.4 | 17,247, 13,082 | 32, 27 |
| A moving total of 20,000 rows | 20 | 3,987, 3,698 | 81, 90 |
| A join through `unnest` | 2.1 | 2,211, 2,205 | 13, 11 |
| A page of a running total | 0.55 | 170, 214 | 3.9, 4.5 |
| A page with `NOT EXISTS` | 0.51 | 118, 114 | 6.8, 4.7 |
| A page joined to partitions | 0.42 | 101, 55 | 8.1, 3.9 |
| `max` of partitions | 0.19 | 71, 41 | 19, 7.3 |
| A page of a `UNION ALL` | 0.25 | 243, 112 | 3.3, 4.3 |
| Sales by the hour | 0.30 | 539, 288 | 11, 3.8 |
| `NOT MATERIALIZED` | 0.20 | 572, 189 | 0.49, 0.56 |
| A function in SQL | 0.33 | 199, 128 | 0.30, 0.42 |
| `IN` in an update | 0.32 | 218, 92 | 12, 2.4 |
| `me() OR …` | 0.28 | 2.1, 0.89 | 0.69, 0.75 |
| A list of rows | 25 | 55, 51 | 97, 92 |
| A count over a left join | 0.19 | 1.7, 0.54 | 2.1, 1.1 |

The last three were not slow before at this size, so they show no gain, and two are slower in the unoptimized build. Only their reproductions show those rules at work.
Three queries still take over ten times PostgreSQL's time in both rounds: `max`, the page of a `UNION ALL`, and sales by the hour.

## At ten times the size

All 96 lines ran once on 1,000,000 orders, just after the load, with an optimized build beside PostgreSQL 18 on eight quiet cores. No answer differed. 15 took over ten times PostgreSQL's time, and four of those are among the 16 above:

| query | PostgreSQL 18 | Ledgerline |
|---|--:|--:|
| 20,000 ids from a subquery's array | 8.6 | 1,639, which was its first and only run. Four runs on another cluster, on two busy cores, took 83 to 108 |
| A page of a running total | 0.24 | 2.8 |
| `max` of partitions | 0.22 | 10 |
| A page of a `UNION ALL` | 0.24 | 3.8 |

The last three take no longer than at a tenth of the size. Four older lines do grow with their table, and are those that [were left slow](other-spellings.md): the first rows in order of an `IN` list (2,171 ms against 37),
an anchored regular expression (563 against 0.4), a skip over an index's first column (145 against 0.5), and a skip within the primary key (28 against 0.2).

## Options that were not taken

- **Sort a parameter's array when it is bound.** That misses a list from a subquery, a function or an outer row. The evaluator knows a list by its address instead, and keeps it so that no other gets that address.
- **Take rows out of a moving total,** as PostgreSQL does. That needs an inverse for each aggregate, has none for `min` and `max`, and must track a `numeric`'s scale. Sums of floating-point numbers are still added afresh, as there.
- **A plain loop for the join to partitions.** It costs a round trip for each row and partition, so a page that finds few partners would have become far slower than the hash join.
- **Keep the system tables' rows with the catalog.** They depend on the role and the search path, and a migration changes the catalog between any two questions.

## What the checks found

Twelve planted mistakes were given to the fuzzer. It caught eleven within ten seeds. The twelfth, a copy of a `WITH` query that shares its slots, did no harm to a grouped query, whose rows are set aside. The fuzzer's query now has a join.

Inlining functions in a routine's statements broke a story: a loop then held a table whose call PostgreSQL leaves out. So only a client's queries are inlined.

## A long migration

Late in one transaction that had created and altered 400 tables, each `DELETE` of a parent took 148 ms, against 1.8 ms at its start. Such a `DELETE` refreshes the snapshot, which sends all that the transaction has read and written to the checkers.

The first guess was the 256 ranges that each index build requires of its table. Leaving those out for a table that the transaction itself has created changed nothing that this test could see: 156 ms.
Timing each kind of statement showed that 200 `ALTER TABLE`s alone took a `DELETE` from 9 to 86 ms. Each touched its table's guard in all 256 buckets, to tell the table's users, and a new table has none. Without that, a `DELETE` takes 5.2 ms after the 400 tables, and 8.0 ms before them, in one run on a busy machine.

## What is left

[A later page](free-rooms-and-amended-catalogs.md) says what became of these.

- `&&` on an exclusion constraint's range still reads all of a room's bookings. [A patch](patches/overlaps-by-index.patch) has the executor look up the last entry before the given range, and scan from there.
  It was not merged, for two reasons. `tests/stories/plans/free_rooms.story` caught it losing rows, with sums of 5,541 to 8,021 in place of 9,281, when a subquery ran again with another range. The likely cause is that a repeated scan is
  reused if its bounds are the same, and the range was not among them. And the planner, which does not know of the rule, chose a hash join over the whole table. The range belongs in `KeyBounds`, with an estimate.
- A change of schema still costs in proportion to the catalog. In a profile of a restore of 400 tables, no one cause stood out: rebuilding the catalog from its rows took about twice as long as `settle_sql`, and three times as long as finding the difference. Each would have to work on the changed objects alone.
- There is no `template1`. A third name for the first database would let a tool that tidies its template destroy real data.
- A foreign key from `varchar` to `char(n)` is still refused. A child's value is used as it is in some fifteen places that check or lock a parent, and a child with trailing spaces would have to be found from the parent's side too.
