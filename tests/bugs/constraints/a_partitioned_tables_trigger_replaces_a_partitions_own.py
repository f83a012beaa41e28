"""S5: `CREATE OR REPLACE TRIGGER` gets 42710 if a partition has a trigger of that name.

No row is wrong. 0.4.0 has it too.
Promises: D50, D285.
Cause: `conform` in `ddl/src/partition/conform.rs` replaces only a trigger that is a copy already.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE orders (id int, total int CHECK (total > 0)) PARTITION BY LIST (id)",
                 "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)",
                 "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
                 "CREATE TRIGGER audit AFTER INSERT ON orders_1 FOR EACH ROW EXECUTE FUNCTION audit()")
    replaced = session("CREATE OR REPLACE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit()")
    expect_all(("replacing the trigger", replaced, -1, "0A000"))
