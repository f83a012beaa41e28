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
remains is which piece a group captures: POSIX takes the longest, and the engine the first. PostgreSQL's way costs more than linear time, so
we match again with the alternatives reversed, and refuse if the groups move. Of 12,000 random patterns, made to be ambiguous, none matched differently,
918 had their groups refused, and **18 still gave another group**. Those that I read had nested quantifiers. Refusing all such would also refuse `(\.\d+)?`.

**Any name was the one database,** so `shop_test` was `shop`. A database is now a set of schemas in the one catalog, and a session's copy leaves out the
others when it is loaded. No code after that point has to know. An unknown name is an error.

## What we left refused

- **Temporary tables.** In the shared catalog they would be cheap to build, but each would have every gateway plan everything again, and wait
  its turn among changes of schema. Done properly they need a private catalog and rows that outlive a transaction's buffer.
- **`pg_stat_activity`.** One gateway thread could list its own sessions, which would be a wrong answer.
- **Cursors that stream.** A running statement borrows its transaction and its plan. Today a large cursor fails cleanly at the memory limit,
  and `COPY` or a plain query does stream.
