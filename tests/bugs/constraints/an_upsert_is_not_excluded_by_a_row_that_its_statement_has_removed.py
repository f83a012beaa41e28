"""S1: under an exclusion constraint, `WITH old AS (DELETE … RETURNING …) INSERT … FROM old ON CONFLICT DO NOTHING` deletes the rows and inserts none.

Each new row is skipped for overlapping the very row that has just been deleted. So a statement that extends or splits a booking commits, and the booking is gone.
With a unique index instead, and in PostgreSQL, the rows are inserted.
Promises: D170 ("refuses nobody wrongly"), D269 and D50. One session, no fault.
Cause: `is_excluded` (crates/sql/executor/src/write/exclusion.rs) searches the index as it is stored, without the changes that the statement's other parts
have gathered. For unique keys, `upsert` (write.rs) allows for those.
Seen in 3 of 3 runs. Control: the first case, which has no ON CONFLICT, holds; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE EXTENSION btree_gist", "CREATE TABLE bookings (venue int, during int4range, EXCLUDE USING gist (venue WITH =, during WITH &&))")

    def left_by(statement):
        a.must("DELETE FROM bookings", "INSERT INTO bookings VALUES (1, '[1,9)')")
        done = a(statement)
        return done if isinstance(done, str) else a("SELECT string_agg(during::text, ' ' ORDER BY during) FROM bookings")

    extend = "WITH old AS (DELETE FROM bookings RETURNING *) INSERT INTO bookings SELECT venue, during + '[9,12)' FROM old"
    split = "WITH old AS (UPDATE bookings SET during = '[1,5)' RETURNING *) INSERT INTO bookings SELECT venue, '[5,9)' FROM old"
    clash = "WITH new AS (INSERT INTO bookings VALUES (1, '[20,30)') RETURNING *) INSERT INTO bookings SELECT venue, '[25,35)' FROM new"
    skipping = " ON CONFLICT DO NOTHING"
    expect_all(
        ("a plain insert after a delete", left_by(extend), "[1,12)"),
        ("an upsert after a delete", left_by(extend + skipping), "[1,12)", "0A000"),
        ("an upsert after an update", left_by(split + skipping), "[1,5) [5,9)", "0A000"),
        ("an upsert after an insert", left_by(clash + skipping), "[1,9) [20,30)", "0A000"),
    )
