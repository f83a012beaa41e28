"""S2: a `BEFORE UPDATE OF` trigger of a generated column does not fire when the update sets none of that column's sources. In PostgreSQL it does.

There every generated column counts as updated once the table has a `BEFORE UPDATE` trigger for each row. So what the trigger stores
is missing here. The mended case of upserts is a relative. 0.4.0 has it too.
Promises: D297, D50.
Cause: `Write::assigned` in `planner/src/plan.rs` adds only the generated columns that read an assigned one, unless the write is an upsert.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY, net int, note text, version int DEFAULT 0, gross int GENERATED ALWAYS AS (net * 2) STORED)",
                 "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := NEW.version + 1; RETURN NEW; END'",
                 "CREATE TRIGGER stamp BEFORE UPDATE OF gross ON orders FOR EACH ROW EXECUTE FUNCTION stamp()", "INSERT INTO orders VALUES (1, 5)")
    assert session("UPDATE orders SET net = 6 RETURNING version") == 1
    expect(session("UPDATE orders SET note = 'gift' RETURNING version"), 2, what="the version")
