"""S5: an upsert on a partial unique index fails with 42P10 if the index's condition has a bound parameter, as SQLAlchemy sends it.

`on_conflict_do_update(index_where=holds.c.status == "active")` is sent as `ON CONFLICT (seat) WHERE status = $3::VARCHAR`. PostgreSQL plans it with the
parameter's value, and finds the index. Two tests of SQLAlchemy's own suite fail so with psycopg.
Promises: D50 (neither PostgreSQL's answer nor 0A000) and B15 (the listed ORMs work unmodified).
Cause: `arbiters` (crates/sql/planner/src/bind/write.rs) must prove the index's predicate as the statement is bound, when no parameter has a value.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 writes the status as a literal, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

STATUS = "'active'" if os.environ.get("CONTROL") else "%(status)s::VARCHAR"
UPSERT = f"INSERT INTO holds VALUES (%(seat)s, %(fan)s, 'active') ON CONFLICT (seat) WHERE status = {STATUS} DO "

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE holds (seat int, fan int, status varchar(10))", "CREATE UNIQUE INDEX ON holds (seat) WHERE status = 'active'",
                 "INSERT INTO holds VALUES (7, 1, 'active')")
    hold = dict(seat=7, fan=2, status="active")
    expect_all(("DO NOTHING", session(UPSERT + "NOTHING", hold), 0),
               ("DO UPDATE", session(UPSERT + "UPDATE SET fan = excluded.fan RETURNING fan", hold), 2))
