# Samples on demand

**Problem.** The planner took every table to be the same size, and TPC-H's joins were up to 48 times slower than PostgreSQL's, or never ended.
**Decision.** Keep the rules for statements that go by keys. For the rest, the gateway reads a few buckets and plans by cost. Nothing is stored.
**Number.** At scale 0.1, query 19 went from over 30 s to 1.5 s and query 7 from 3.6 s to 0.55, in a build that was barely optimized.

## Only where the rules fail

A plan that changes by itself in the middle of a sale is a risk with no reward: a checkout goes by keys, and the
[rules](planning-without-statistics.md) already find them. So a statement is planned by rules first, and again by cost only if that plan
joins a table that it reads whole. Such a statement asks all 256 buckets anyway, so it can afford a sample.

## Why nothing is stored

Stored statistics need a table, a job that notices change, one owner for that job, and a way to tell hundreds of threads. We did not build
that, because the hash has already shuffled the rows: a few whole buckets are a fair sample. They give the row count, and the distinct
values by Haas and Stokes's estimator. The first column of the key is a special case, since all rows with one value lie in one bucket.

The sampled rows are kept, and conditions are simply run on them. That needs no histograms, sees how conditions overlap, and
works for `LIKE '%green%'`. It needs literals, so these statements no longer share a plan.

The price is that each thread samples for itself, and that counting stops at 36 pages of a bucket. So all tables beyond about
15 million rows look alike, and their samples are the lowest keys. Storage's own estimate of a range's size would mend the first.

## The search

Every subset of up to 11 inputs gets its cheapest plan, and the right side of a hash join may itself be a join. The costs are round
guesses, and have not been calibrated. No estimate is below two rows, because one row lets a join loop, which is ruinous if wrong.

Query 19 needed no statistics. Its join condition was repeated in each branch of an OR, so it ran as a cross join. Common parts are
now factored out, and each table gets the part of an OR that concerns it alone.

## Still open

- Outer, semi and anti joins stay where they were written, though their method is chosen by cost.
- A correlated subquery is run for each outer row, over rows that are kept hashed if they fit. At 64 bytes of overhead each, TPC-H's query 17 did not fit at scale 0.3, and never ended. They are now packed, at 9.
- A `WITH` query that is read once is put in place, as in PostgreSQL. Inside a correlated subquery it then runs for each outer row.
