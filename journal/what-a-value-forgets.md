# What a value forgets

**The problem.** 84 statements of PostgreSQL's regression scripts got a different answer, and 108 that should fail were accepted. Nobody had read them all.
**The decision.** Collations, domains and modifiers are worked out for every kind of expression, in the binder. Where PostgreSQL's answer would need a mechanism of its own, we refuse.
**The number.** Ten of the 84 were wrong answers. 240 statements aimed at their causes found about 50 more.

## One cause

A value here has only its base type. Its collation, its domain and its modifier, such as `(5, 2)`, are known to the binder alone, so that no key, sort or filter has to
know of them. The price is that each kind of expression must pass them on, and one that does not still gives an answer.

The scripts showed three such places. Reading the binder for the others was worth more:

| where it was lost | the wrong answer |
|---|---|
| A call of a user's function | `a < b` in its body ignored the collation of the arguments |
| A field of a row: `NEW.name`, `%ROWTYPE`, `%TYPE`, a `record`, a function that returns a table's rows | `SELECT * FROM all_fans() ORDER BY name` sorted by bytes |
| The same, the other way | One column's collation was lent to all fields of its row |
| `CASE`, `COALESCE`, `GREATEST`, `VALUES`, `UNION` | A table made from them had no domain, and did not round |
| A cast to the column's own base type | It kept the domain and the modifier |
| `json_populate_record`, and `ROW(…)` as a table's row | A domain's check was skipped |

The alternative was to let each value carry all three. We did not build it: every comparison would pay for what few databases use.

Our first fix made `name::text` a real cast, which hid the column from its index. It turned out that this had always been so for a `varchar(n)`, and that is how
`pg_dump` and Rails write conditions and indexes. Such a cast is now dropped wherever a function or an operator takes its result.

## Refused, where it was wrong

- One expression under two names in grouping sets. PostgreSQL takes them for two keys, and [now so do we](bugs/casts-to-a-length-hid-keys.md).
- A volatile function in `ROWS FROM`, beside one that uses other outer columns. We would call it more often.
- A fetch after a write, from a cursor whose volatile functions have run queries. They ran at `DECLARE`, and should have seen the write.
- Ordering whole rows whose columns have different collations, and `json_populate_recordset` of a domain.
- `pg_typeof` of a variable that holds a row, and of an array, an aggregate or a window function in a statement that has a domain.

## What remains

All 219 scripts of PostgreSQL 15.18, at `f84e417`. The count of different answers moves by about ten from run to run, with the order of rows that have none.

| | before | after |
|---|--:|--:|
| Statements counted | 32,323 | 32,327 |
| The same answer or SQLSTATE | 75.8% | 75.9% |
| An error that is neither PostgreSQL's nor 0A000 | 0.73% | 0.74% |
| A different answer | 84 | 64 |
| Accepted, where PostgreSQL fails | 108 | 79 |

| the 64 different answers | |
|---|--:|
| Ties, `LIMIT` and cursors without an order | 28 |
| Oids, and the names of temporary schemas and of the first database | 11 |
| `SHOW transaction_isolation`, which tells the level in force | 10 |
| Gaps in a sequence, after a statement that failed or in a busy cluster, and its `log_cnt` | 9 |
| The last bit of `cbrt` | 2 |
| Whether a table was rewritten, a command's tag, and a `COMMIT` after a statement that only we accept | 3 |
| **A cursor `FOR UPDATE` shows a row that its own transaction has since updated,** which PostgreSQL skips. [Since mended](bugs/a-locking-cursor-shows-old-rows.md) | 1 |

The last was left then, because refusing a fetch after a write would refuse Django's `select_for_update().iterator()`.
One of the 84, a NULL from `current_schema()` in `temp.sql`, did not come again, and we do not know its cause.

| the 79 that we accept | |
|---|--:|
| A locale or a role that only the test's PostgreSQL lacked | 22 |
| Options that have no effect here: storage, compression, `UNLOGGED`, tablespaces, the planner's, a publication's | 15 |
| The right answer, where PostgreSQL meets a limit of its own or fails early | 20 |
| Updates of a published table without a key, which we publish whole | 6 |
| Collations or modifiers that disagree, where we take the first or the database's | 5 |
| Looser syntax or rules of DDL, and an error that depends on the order of rows | 11 |

None of them stores a row that breaks a constraint. Outside the scripts we knew of these, and only the first is a statement that PostgreSQL answers. The first three have [since](bugs/small-differences-were-admitted.md) been mended:

- A column of `JOIN … USING` has its left side's domain, even if the right side has none.
- A domain is not checked in a `%TYPE` variable, or in a table's row that is read from text or JSON, until the value is stored.
- Records whose shapes are not known until they run are compared even if their fields differ in type.
- A date with a `T` and a zone, but no time, is accepted. `scripts/compare-functions` found nothing else but a rejected 31 February in 60,000 calls, and `scripts/sqlsmith` no crash in 15,000 statements.

With these changes, `scripts/compare-protocol` found no unexplained difference in 1,001,293 messages, and no stale read among 53,687 rows.
