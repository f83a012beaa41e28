# Where a field ends

**Problem.** Our readers of dates, intervals and templates were simpler than PostgreSQL's, and so gave wrong values without an error: `'-1993-08-14'` was a day in 1993.
**Decision.** Cut the text into tokens exactly where PostgreSQL does, and check the readers against it with random text, in `make test`.
**Number.** In 12,000 random dates, intervals and templates, none now has a wrong value, and none is accepted that PostgreSQL rejects.

An attack from outside found four such values. They had one cause. Each reader looked for the pieces that it knew and skipped
the rest: a minus was punctuation, a year stopped after its pattern's digits, and minutes were any number. That is right on
every sensible input, and so the hand-picked samples of our conformance test all passed.

| option | |
|---|---|
| Add a check for each reported case | Not built: PostgreSQL's own scripts showed more of the kind in each reader |
| Accept only ISO 8601, and refuse the rest | Not built: drivers and people write `Fri Jan 08 04:05:06 1999 PST` and `1 day 2:00` |
| **One tokenizer for dates and intervals, and fields that are filled once** | Built. The first 15,000 random texts then found no wrong date or interval, one wrong offset in a template, and 244 differences in `to_char`, which we had not suspected: `FMMS` dropped the zeros of `.005` |

We do not follow PostgreSQL into accepting `1999` as the time 19:99, or `jan/12` as a time zone. About 3% of the random dates are rejected only here.

## PostgreSQL's scripts, again

`scripts/compare-scripts` runs any psql scripts on both servers. Its first version let PostgreSQL carry out what we had refused. The two databases then
differed, every later difference could be blamed on that, and some of those were real. Now a statement that fails here is rolled back there.

On 64 of PostgreSQL 15's scripts, those about types, queries and writes, with 12,919 statements:

| | before | after |
|---|--:|--:|
| the same answer or SQLSTATE | 8,324 | 8,519 |
| refused with 0A000 | 1,698 | 1,742 |
| depends on an earlier refusal | 2,109 | 2,039 |
| both fail, with different SQLSTATEs | 90 | 50 |
| fails only here, and not with 0A000 | 244 | 148 |
| fails only there | 54 | 28 |
| describes the catalog differently | 21 | 20 |
| a different answer | 28 | 22 |
| not compared | 351 | 351 |

Of the 22, 11 depend on the order of rows that the query leaves open, and that also accounts for two of the six that went away. Seven are gaps in sequences
or their `log_cnt`. Two are the last bit of `cbrt`, one is a cursor `FOR UPDATE`, and one looks for `postgres` in `pg_database`, where it is only an alias.

So the scripts found few wrong values, because we had been through them before. About 450 statements aimed at shortcuts in our code found more:
`AT TIME ZONE INTERVAL '8:12'` was a second off, as were 44 of 1,801 offsets, because it went through a float of hours. `'{1,{}}'` was an empty array,
and `pg_advisory_unlock(1.5)` released lock 2.

## Vectors that count from 0

`indkey::int2[]` keeps its lower bound of 0 in PostgreSQL, and our arrays have no lower bound. Giving them one would cost every array, in memory, keys and storage, for the sake
of the catalog. Refusing the cast would refuse `attnum = ANY (indkey)`, which clients use to find a table's keys. So the binder lets the cast through where the bound cannot show or can be corrected, and it is refused elsewhere.
