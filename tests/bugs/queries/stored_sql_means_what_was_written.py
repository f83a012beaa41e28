"""S2: a view, a generated column, a default, a check or a function's body silently computes something else than was written, and wrong values are stored.

A cast to `pg_catalog.bpchar` keeps only the first character. An argument that is named in quotes goes to the parameter with that name in lower case.
If there is none, as for `"basePrice" => …` or `"from" => …`, the definition fails with 42883 or 42601. So does one with a quoted name of a window.
The same expressions are right in a plain query.

Promise: D98 (a view, default, check or generated column keeps its meaning), D50.

Cause: stored SQL is the text that libpg_query's deparser writes (`statement_text`, crates/sql/parser/src/lib.rs), and nothing checks that it parses
back to the same tree. The deparser writes `pg_catalog.bpchar` as `char`, which is `char(1)`, and puts no quotes around the names of arguments and windows.

Seen: 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server(gateways=1) as s:
    one = Session(s.url)
    one.must("CREATE TABLE t (name text, price int)", "INSERT INTO t VALUES ('hello', 5)",
             """CREATE FUNCTION fee("basePrice" int, "Rate" int = 1, rate int = 100) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * $2 + $3'""",
             """CREATE FUNCTION span("from" int, "to" int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $2 - $1'""")

    def answer(statements):
        found = one(f"BEGIN; {statements}")
        one("ROLLBACK")
        return found

    def viewed(query):
        return query, answer(f"CREATE VIEW v AS {query}; TABLE v"), one(query), "0A000"

    def stored(definition, wanted):
        return definition, answer(f"CREATE TABLE u (name text, price int, v {definition}); INSERT INTO u TABLE t; SELECT v FROM u"), wanted, "0A000"

    expect_all(viewed("SELECT name::pg_catalog.bpchar FROM t"),
               viewed('SELECT fee(price, "Rate" => 3) FROM t'),
               viewed('SELECT fee("basePrice" => price) FROM t'),
               viewed('SELECT span("from" => 1, "to" => price) FROM t'),
               viewed('SELECT sum(price) OVER ("byName" ORDER BY price) FROM t WINDOW "byName" AS (PARTITION BY name)'),
               viewed('SELECT "Both".name FROM t JOIN t AS other USING (name) AS "Both"'),
               stored("text GENERATED ALWAYS AS (name::pg_catalog.bpchar) STORED", "hello"),
               stored('int DEFAULT fee(5, "Rate" => 3)', 115),
               stored("int CHECK (name::pg_catalog.bpchar <> 'hello')", "23514"),
               ("a function's body", answer("CREATE FUNCTION f(x text) RETURNS text RETURN x::pg_catalog.bpchar; SELECT f('hello')"), "hello", "0A000"))
