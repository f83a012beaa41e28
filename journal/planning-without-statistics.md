# Planning without statistics, and how we know that answers are right

Plans are cached for any parameters on hundreds of threads, and gathering statistics over 256 buckets is a project of its
own. So the optimizer takes every table to be large, starts from the input whose key is pinned down best, and prefers a batched
lookup to a hash whenever an index allows. The on-sale's audit of 5 million seats and 1 million wallets takes 3.2 s through one
gateway (load average 117, before any sale).

## Where that went wrong

**A correlated subquery with no index.** go-tpc's consistency check sums `history` for each of 30,000 customers. Each run
scanned 30,000 rows in storage, and the check had not ended after two minutes. My first cure (8f291ec) kept a table's rows if
they came in one wave, which does nothing for a table of that size. The second (9eae40a) keeps up to an eighth of the statement's
memory, hashed by the columns that must equal outer values. Loading one warehouse and checking it then took 58 s together,
where it had taken about six minutes.

**A subquery that locks.** `WHERE (event, seat) IN (SELECT … FOR UPDATE SKIP LOCKED)` scanned the whole table, because locking
made the subquery count as volatile and so unfit for a key. One that is not correlated runs once, so it is not.

**Still open.** A join on part of a key is guessed to give 100 rows. If it gives thousands, a lookup is chosen where a hash
would win. Switching methods while running would cure that, and need no statistics either.

## Finding wrong answers

| method | what it found |
|---|---|
| Scripts with PostgreSQL's recorded answers | A literal read as two types, when plans came to be shared |
| `scripts/compare-with-postgres`, the first 130,000 statements | Nothing |
| `scripts/sqlsmith`, 50,000 statements, of which 26,254 ran to the end | No crash and no internal error |
| PostgreSQL's own regression scripts, run once on both: about 7,500 statements that we do not refuse | `count(t.*)` counted the rows that an outer join left out; `DISTINCT ON` with a set-returning function; a row changed twice by one upsert and its `WITH`; a forward reference under `WITH RECURSIVE` |
| Reading the code again | A time without a zone in a stored `CHECK` or partial index meant different instants in different sessions; a foreign key did not notice its other table being rewritten |

My wrong guess was that a clean generator meant a clean binder. It writes only what its author thought of, and its author wrote
the binder. Once it was taught whole rows, it soon found that we accepted them ungrouped.

With that fixed, the same seeds (7000, 8000 and 9000, 66 rounds each, at 41ff85d) came out as follows. The generator writes only what we
mean to support, so its share of refusals says nothing about other people's SQL; of the regression scripts we refused about a fifth.

| of 107,514 statements | |
|---|---|
| the same answer, or the same SQLSTATE | 107,249 |
| not compared, since PostgreSQL refused it or took over a second | 181 |
| accepted by us alone, since we judge uniqueness at the end of the statement | 52 |
| an error that depends on the order of evaluation | 32 |
| refused, or wrong | 0 |
