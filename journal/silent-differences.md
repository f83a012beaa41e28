# Silent differences

The differential tester had passed 100,000 statements, and we knew of four small wrong answers. A second hunt found about thirty more.

| method | what it found |
|---|---|
| The differential tester, with fresh seeds | Nothing, again |
| PostgreSQL's regression scripts, 28,772 statements | A numeric with over 16,380 decimals was stored and **could never be read again**, nor its table scanned. `jsonb` subscripts; the sign of a zone in `make_timestamptz`; two retypings in one `ALTER TABLE`; a chained transaction lost its level on failing |
| Reading the code for its shortcuts, and aiming 600 statements at them | A text default of `'today'` became a date if a date column had the same default. A default drew on the sequence of that name in the table's schema, not on the author's. A cascade stored 1.25 in a `numeric(5, 1)`. `SET TIME ZONE INTERVAL` had the wrong sign. Seven misreadings of regular expressions |
| Eight more clients and tools | Rails could not connect at all |

The third was the best for its cost. Nearly all that it found lay where we had borrowed something that is *almost* PostgreSQL's.

**Stored expressions are text.** Keeping bound trees, as PostgreSQL does, would need a stable format for them and a printer. We kept the text and
gave it one rule: whenever a search path, a rename or a new object would change what a name in it means, the name is respelled. That also replaced the
special code for renaming a sequence.

**Regular expressions** were passed to another engine with a list of exceptions. Now every letter and class is spelled out, and the rest is refused. What
remained was which piece a group captures: POSIX takes the longest, and the engine the first.

| way | on random patterns, made to be ambiguous |
|---|---|
| Match again with the alternatives reversed, and refuse if the groups move (`e2000db`) | Of 12,000, 918 refused and **18 wrong** |
| Refuse all nested quantifiers | Not built: it would refuse `(\.\d+)?` |
| **Divide the match ourselves, by PostgreSQL's rules** | Of 290,000, none refused and none wrong |

We had thought that the last must cost more than linear time. But one automaton run forwards gives every place where a part can end, and one run backwards
every place where the rest can start, so a sequence costs two passes for each part. Only a loop such as `(a|a*b)*` can be quadratic, and a budget refuses that.
`scripts/compare-functions` writes the patterns. The first 115,000 agreed and the next 45,000 held one that did not: PostgreSQL forgets the preference of a `{1,1}?` at the end of a branch.
The figure above is from after that, and 200,000 of its patterns were rich in such counts.

**The last digit of a numeric.** We rounded correctly, and PostgreSQL rounds what it has worked out to eight more digits. Following it step by step would tie us to
one version's arithmetic. The two can differ only very near a tie, so that is refused: `1.00000000000000000001 ^ 0.5`, or one result in a million by chance. The margin comes from
those eight digits, not from a measurement. The *scale* of a power follows from a rough estimate, and there we had to become exactly as rough. The last bit of `cbrt` is the C library's, and stays.

**Cursors** were computed when declared, so `nextval` ran for rows that nobody fetched, and errors came early. We had left that because a running statement borrows its transaction and its plan.
But a future can own both, and is then a value that a portal keeps. The hard part is that a cursor must not see its transaction's later writes. Versions in the write
buffer would cost every transaction something. Instead a paused query is run ahead before a write, which costs others one test of an empty list (0.2% more instructions in all, in `statement_cost`). An error is kept for its row, and a side effect is
refused. A query that locks cannot pause, since a lock may move the snapshot and start the statement again.

**Any name was the one database,** so `shop_test` was `shop`. A database is now a set of schemas in the one catalog, and a session's copy leaves out the
others when it is loaded. No code after that point has to know. An unknown name is an error.

## What we left refused

- **Temporary tables.** In the shared catalog they would be cheap to build, but each would have every gateway plan everything again, and wait
  its turn among changes of schema. Done properly they need a private catalog and rows that outlive a transaction's buffer.
- **`pg_stat_activity`.** One gateway thread could list its own sessions, which would be a wrong answer. The right one needs a question to every gateway, and no client that we test asks for it. (It was [built later](seeing-every-session.md).)

## What still differs

A cursor `FOR UPDATE` locked all its rows at once, which is [mended since](bugs/a-cursor-locks-rows-that-are-not-fetched.md). The catalog shows expressions as they were written, and
lists no built-in functions: refusing those would stop psql and every ORM.
