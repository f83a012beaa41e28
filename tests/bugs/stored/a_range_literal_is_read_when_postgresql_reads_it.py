"""S1: a time within a range or a composite literal is read at the wrong moment: '[now,)' is frozen in the shared plan, and a check or a partial index changes its meaning.

`INSERT INTO prices VALUES ($1, '[now,)')` gives every row the time of the statement's first run on that gateway thread.
`Binder::cast_now` in crates/sql/planner/src/bind/typing.rs takes only dates, times and arrays of them for moments. So such a literal is folded
into the cached plan. It is also not reported to `fix_moments`, so one in a check, a default, an index's predicate or a view is
read anew under the time zone and DateStyle of whoever binds it next. A check then lets rows in that it should not, and a partial unique
index takes duplicates and keeps the entries of deleted rows (XX001).
Fix: look through ranges, multiranges and composite types for a date or a time.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("SET timezone = 'UTC'", "CREATE TABLE prices (id int, valid tstzrange, made timestamptz DEFAULT now())",
             "CREATE TABLE sales (at timestamptz CHECK (at <@ '[2024-01-01,2025-01-01)'::tstzrange))",
             "CREATE TABLE invoices (number int, at timestamptz)",
             "CREATE UNIQUE INDEX ON invoices (number) WHERE at <@ '[2024-01-01,2025-01-01)'::tstzrange",
             "INSERT INTO invoices VALUES (7, '2024-06-01 00:00+00')")
    for number in range(3):
        sql("INSERT INTO prices VALUES (%s, '[now,)')", [number])
        time.sleep(0.3)
    sql.must("SET timezone = 'Asia/Tokyo'", "CREATE TABLE unrelated ()")
    expect_all(("prices that begin before they were made", sql("SELECT count(*) FROM prices WHERE lower(valid) < made - interval '0.2 s'"), 0),
               ("a sale of 2023, which the check forbids", sql("INSERT INTO sales VALUES ('2023-12-31 20:00+00')"), "23514"),
               ("a second invoice 7 in 2024", sql("INSERT INTO invoices VALUES (7, '2024-12-31 20:00+00')"), "23505"))
