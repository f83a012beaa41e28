"""S2: a partial index whose function calls `now()` keeps the time at which it was made, so queries and deletes miss a new row, and a unique one admits duplicates.

The function is marked IMMUTABLE, which is the usual way to get `now()` into a predicate. Its result for these rows never changes:
it is true from their insertion on. PostgreSQL computes it at the write, and finds them. 0.4.0 has it too.
Promises: D149, D31, D50. The manual says only that an index is computed in its author's time zone.
Cause: `Pinned::transaction_time` in `planner/src/plan/pinned.rs` gives the author's time for good. An index is `unsuited` for a query
from another time zone, but not for one at another time.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1, and the table without the index answers rightly.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE FUNCTION has_begun(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 <= now()'",
                 "CREATE TABLE holds (id int PRIMARY KEY, seat int, since timestamptz)", "CREATE TABLE plain (LIKE holds)")
    if session("CREATE UNIQUE INDEX ON holds (seat) WHERE has_begun(since)") != "0A000":
        session.must("INSERT INTO holds VALUES (1, 7, now())", "INSERT INTO plain TABLE holds")
        wanted = "WHERE seat = 7 AND has_begun(since)"
        assert session(f"SELECT count(*) FROM plain {wanted}") == 1
        expect_all(("the rows that are found", session(f"SELECT count(*) FROM holds {wanted}"), 1),
                   ("a second hold of the seat", session("INSERT INTO holds VALUES (2, 7, now())"), "23505"),
                   ("the rows that are deleted", session(f"DELETE FROM holds {wanted}"), 1))
