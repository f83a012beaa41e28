"""S1: with an index on an IMMUTABLE wrapper of `at::date`, a DELETE from a session in another time zone removes another row's entry and leaves its own.

Such a wrapper is the usual way to index the day of a timestamptz. In PostgreSQL the worst that follows is a wrong answer for the session in the
other zone. Here the index is damaged for everyone and for good: a live row is no longer found, its unique key is free, and reads fail with XX001.
`Layout::entry` in crates/sql/planner/src/plan/layout.rs computes the old row's key anew in the deleting session's environment.
`Binder::inline` in bind/inline.rs accepts a body that is only stable, and `Op::volatility` in plan/expression.rs calls every `Op::Inline` immutable.
Fix: refuse an index on a function whose body is not itself immutable, or compute index keys in one fixed environment.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    london, tokyo = Session(s.url), Session(s.url)
    london.must("SET timezone = 'UTC'", "CREATE TABLE closings (id int PRIMARY KEY, at timestamptz)",
                "CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'")
    if london("CREATE UNIQUE INDEX ON closings (day_of(at))") not in ("0A000", "42P17"):
        london.must("INSERT INTO closings VALUES (1, '2024-01-01 20:00+00'), (2, '2024-01-02 10:00+00')")
        tokyo.must("SET timezone = 'Asia/Tokyo'", "DELETE FROM closings WHERE id = 1")
        expect_all(("the closing of 2 January", london("SELECT id FROM closings WHERE day_of(at) = '2024-01-02'"), 2),
                   ("closings of 1 January", london("SELECT count(at) FROM closings WHERE day_of(at) = '2024-01-01'"), 0),
                   ("a second closing of 2 January", london("INSERT INTO closings VALUES (3, '2024-01-02 11:00+00')"), "23505"))
