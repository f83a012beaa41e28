"""S2: after a change of a type that an index's function uses, a deleted row stays in the index. Queries return it or get XX001, and its unique key stays taken.

The change is `ALTER TYPE … ADD VALUE` under `enum_range` or `enum_last`, or a change of a row type that only the function's body names.
PostgreSQL needs a REINDEX to find the old rows by their new keys, but never shows a deleted one. 0.4.0 has it too.
Promises: D149, D98, D31, D260.
Cause, by reading: a delete computes the index's key again to find its entry. `RENAME VALUE` and a replaced function rebuild the index,
and these changes do not, so the old entry is never removed.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the changes out.
"""
import os

from rig import Session, expect_all, server

with server() as s:
    session, cases = Session(s.url), []

    def change(text):
        if not os.environ.get("CONTROL"):
            assert session(text) in (-1, "0A000"), session.complaint

    session.must("CREATE TYPE tier AS ENUM ('bronze', 'gold')", "CREATE TABLE prices (id int PRIMARY KEY, tier tier, note text)",
                 "CREATE FUNCTION rank_of(tier) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT array_position(enum_range(NULL::public.tier), $1)'")
    if session("CREATE UNIQUE INDEX ON prices (rank_of(tier))") != "0A000":
        session.must("INSERT INTO prices VALUES (1, 'gold')")
        change("ALTER TYPE tier ADD VALUE 'silver' BEFORE 'gold'")
        session.must("DELETE FROM prices")
        cases += [("the ids in an empty table", session.rows("SELECT id FROM prices WHERE rank_of(tier) = 2"), []),
                  ("its rows", session.rows("SELECT * FROM prices WHERE rank_of(tier) = 2"), []),
                  ("its first new row", session("INSERT INTO prices VALUES (2, (enum_range(NULL::tier))[2])"), 1)]

    session.must("CREATE TABLE shape (total numeric)", "CREATE TABLE orders (id int PRIMARY KEY, body jsonb)",
                 "CREATE FUNCTION total_of(jsonb) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT (jsonb_populate_record(NULL::public.shape, $1)).total'")
    if session("CREATE INDEX ON orders (total_of(body))") != "0A000":
        session.must("""INSERT INTO orders VALUES (1, '{"total": 1.26}')""")
        change("ALTER TABLE shape ALTER total TYPE numeric(5, 1)")
        session.must("DELETE FROM orders")
        cases += [("an empty table after a change of a row type", session.rows("SELECT * FROM orders WHERE total_of(body) = 1.26"), [])]
    expect_all(*cases)
