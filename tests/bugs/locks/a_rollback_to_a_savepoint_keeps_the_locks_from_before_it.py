"""S2: ROLLBACK TO, or any caught exception, gives away row locks that were taken before the savepoint.

Cause: `leave_unwritten_places` (crates/commit/transaction/src/locks/positions.rs) releases every lock that is neither promised nor
has a buffered write, however old it is. That hits the rows that an UPDATE has locked and not yet written, whenever its SET
or its BEFORE trigger calls a function that catches an exception. They are never locked again, since a row that is `Put` counts as own
(`still_to_claim`). It also hits the row that ON CONFLICT DO UPDATE ... WHERE has locked. Rivals then do not wait, and the holder gets 40001.
Fix: release only what was first granted after the savepoint's mark, as `leave_places_since` does.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE t (id int PRIMARY KEY, raw text, number int)", "INSERT INTO t VALUES (1, 'x', 0)", """
        CREATE FUNCTION try_int(raw text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        BEGIN RETURN raw::int; EXCEPTION WHEN invalid_text_representation THEN RETURN NULL; END $$""")

    def rival_after(*statements):
        a.must("BEGIN", *statements)
        answer = b("SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT")
        a.must("ROLLBACK")
        return answer

    upsert = "INSERT INTO t VALUES (1, 'y', 1) ON CONFLICT (id) DO UPDATE SET number = 1 WHERE t.raw = 'z'"
    expect_all(
        ("FOR UPDATE of a row that is being updated", rival_after("UPDATE t SET number = try_int(raw) WHERE id = 1"), "55P03"),
        ("FOR UPDATE of a row that an upsert has locked", rival_after(upsert, "SAVEPOINT later", "ROLLBACK TO later"), "55P03"),
    )
