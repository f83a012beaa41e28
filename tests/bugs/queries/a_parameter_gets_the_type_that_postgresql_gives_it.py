"""S2: an untyped parameter that is used twice may get a narrower type than in PostgreSQL, so `$1::timestamptz` silently loses its time or its zone.

A parameter takes its type from the first use that is bound. PostgreSQL binds the select list before WHERE, and `Binder::simple_select` in
crates/sql/planner/src/bind/query.rs binds WHERE first. And where two uses deduce different types, PostgreSQL fails with 42P08, while `try_coerce`
in bind/typing.rs keeps the first. It hits drivers that leave types to the server, such as node-postgres, pgx, asyncpg and psycopg with strings.
Fix: bind clauses in PostgreSQL's order, and coerce the values of INSERT and SET only after all have been bound.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("SET timezone = 'UTC'", "CREATE TABLE holidays (day date)", "CREATE TABLE bookings (id int, day date, starts timestamptz)")
    starts = {"starts": "2024-01-02 15:30+02"}

    def stored(statement):
        return sql(statement + " RETURNING starts::text", starts)

    expect_all(("a booking unless it is a holiday",
                stored("INSERT INTO bookings (starts) SELECT %(starts)s::timestamptz WHERE NOT EXISTS (SELECT FROM holidays WHERE day = %(starts)s)"),
                "2024-01-02 13:30:00+00", "0A000"),
               ("one parameter for a date and a time", stored("INSERT INTO bookings (day, starts) VALUES (%(starts)s, %(starts)s)"),
                "2024-01-02 13:30:00+00", "42P08", "0A000"))
