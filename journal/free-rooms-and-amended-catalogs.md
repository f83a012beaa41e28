# Free rooms, and catalogs that are amended

**The problem.** Four things were left of [the everyday queries](quadratic-queries.md#what-is-left). A search with `&&` read all of a room's bookings, and each change of schema cost in proportion to the catalogs of all databases.
A foreign key from `varchar` to `char(n)` was refused, and so was a login to `template1`.

**The decision.** The search runs backwards, and ends by itself. A thread amends its last catalog. The other two are allowed, in the narrowest way that is right.

**The number.** Beside another database's 2,000 tables, `CREATE TABLE` takes the gateways 3.6 to 4.9 ms of processor time, where it took 7.4 to 8.3.

## A search for overlaps

The ranges of a room do not overlap each other. So a scan that runs backwards from the end of the wanted range can stop at the first entry that lies wholly before it.

| design | result |
|---|---|
| [Look the neighbour up, and scan forwards from it](patches/overlaps-by-index.patch) | It took a round trip for each row of a join, and could not serve a statement that writes or locks. The planner did not know of it, so it chose hash joins, and reused a scan for another range, which lost rows |
| Put the range among the scan's bounds, and let the reader end a backward scan | Taken. A join's searches share their round trips, and whatever looks at bounds sees the range. The entry that ends the scan counts as read, so no new rule of conflicts is needed |
| Skip from room to room, for a condition that names no room | Not built. It would ask every bucket, and gain only where rooms have long histories |

The rule needs a transaction never to see two overlapping ranges of one room. In PostgreSQL it can: at REPEATABLE READ it may insert over a booking that was deleted after its snapshot, and then sees both.
Here that insert fails, and a story holds us to it. A deferrable constraint and rows with a NULL room get no such search.

Four mistakes were planted for the `twins` fuzzer. It caught three, at seeds 1, 1 and 23. The fourth, which trusts rows with a NULL room, survived 60 seeds, so a story has that case.
On real processes, six clients wrote and searched at all three levels and both meanings of READ COMMITTED, while a store and a checker were killed. None of 4,736 searches differed from a scan in the same statement.

## A change of schema

Beside another database's 2,000 tables, a profile of `CREATE TABLE` was flat, but nearly all of it had two sources. The thread built its next catalog from all rows: it hashed each, decoded all rights, and copied the map of rows.
And the author listed all rights of all objects twice, to find the one that was new.

- A thread now copies its last catalog of that database, and replaces the objects whose rows were [announced](announced-rows.md). A change of a role, a database, a schema or a publication still has it built from all rows, since those decide what else a catalog holds.
- The author compares each role with its earlier self, and lists the rights only to the objects that differ.

To make each of the old passes cheaper would have needed no second way to a catalog, but we guessed that it would only halve the cost. So that the two ways cannot drift apart, the simulator and the stories compare every amended catalog with one that is built from all rows.

These are the gateways' milliseconds of processor time for each of 100 `CREATE TABLE`s. Both binaries were optimized, and ran side by side three times, on six cores of a machine with a load of over 150.

| | before | after |
|---|--:|--:|
| In a new cluster | 3.4, 2.5, 2.8 | 3.1, 3.6, 2.9 |
| Beside another database's 2,000 tables | 7.9, 7.4, 8.3 | 4.9, 3.6, 4.9 |
| In that database | 24, 23, 29 | 19, 17, 18 |

The two changes were measured only together. What is left grows with the tables of the same database: the copy of the catalog, and a dozen passes of `publish` over its objects.

## `varchar` to `char(n)`

The two have the same key, but for trailing spaces. To use the child's value as it is would have refused `'AB12 '`, and let a parent be deleted from under such a child.
So a key records which of its columns are padded, and one function gives a child's key in its parent's types. The children of a parent are then found by a scan, as in PostgreSQL.

## `template1`

Another name for the first database would let a tool that tidies its template destroy real data. A stored database would appear in every dump, and would have to be what `CREATE DATABASE` copies.
So it is a catalog that is never stored, that only its own sessions see, and in which only roles and other databases may change.

## The queries at ten times the size

Four lines of [the benchmark](../benchmarks/queries) had taken over ten times PostgreSQL's time on 1,000,000 orders. We set out to mend them, measured first, and changed nothing.
With the binary that is deployed, which a recorded profile guides, none of the last 15 lines did. This was one round, the best of seven in milliseconds, on six cores of a busy machine, before the changes above.

| query | PostgreSQL 18 | Ledgerline | its first run |
|---|--:|--:|--:|
| 20,000 ids from a subquery's array | 8.1 | 30 | 89 |
| A page of a running total | 0.32 | 1.6 | 3.8 |
| `max` of partitions | 0.24 | 1.2 | 3.2 |
| A page of a `UNION ALL` | 0.18 | 1.6 | 2.9 |

The margin is thin: the last is at 9.0 times, and two other lines are at 8.4 and 8.6. We did not find out why the earlier run was slower.
A merge of partitions or branches asks them one after another, so it takes a round trip for each. With many partitions, `max` will be over the limit.

## The auditor's controls, by a second tester

A model that had not written them followed [the manual](../docs/security.md) on a cluster of three machines, with `psql`, `curl`, OpenSSL 3.0 and HAProxy. Host rules, certificates and their revocation, the PROXY protocol, the delays,
personal logins at the console, and the audit lines of denials, slots and `backup` did as it says. A removed machine's key was not tried. It found three things:

| finding | what was done |
|---|---|
| A revoked certificate left no line in the log | The gateway logs it. The console still does not |
| HAProxy's health check resets its connection, which then had no address, and was logged as a refused login from `local`. It could not have logged in, since it still needed TLS | Such a connection is dropped |
| `openssl x509 -req` makes a certificate of version 1, which we refuse | The manual says what to add |
