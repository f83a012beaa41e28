"""S2: ENABLE TRIGGER on a partitioned table reports success but leaves the trigger off in a partition where it was disabled, so writes there skip it.

Conversely, DISABLE leaves it on in a partition where it was enabled, ALTER TABLE ONLY switches it in all partitions,
and a comment on the trigger, or a new name, switches it back on in a partition.

Promise: D50.
Cause: crates/sql/ddl/src/trigger.rs sets `enabled` on the named table alone. `conform` in ddl/src/partition/conform.rs then copies the parent's trigger,
with its `enabled`, if and only if anything about it has changed.
Shown 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.is_stamped := true; RETURN NEW; END'")

    def fires_after(wanted, *steps):
        a.must("DROP TABLE IF EXISTS orders", "CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id)",
               "CREATE TABLE part PARTITION OF orders DEFAULT", "CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp()", *steps)
        return f"whether it fires after {'; '.join(steps)}", a("INSERT INTO orders VALUES (1) RETURNING is_stamped"), wanted

    OFF = "ALTER TABLE part DISABLE TRIGGER stamp"
    expect_all(fires_after(True, OFF, "ALTER TABLE orders ENABLE TRIGGER stamp"),
               fires_after(True, OFF, "ALTER TABLE orders ENABLE TRIGGER USER"),
               fires_after(True, "ALTER TABLE ONLY orders DISABLE TRIGGER stamp"),
               fires_after(False, "ALTER TABLE orders DISABLE TRIGGER stamp", "ALTER TABLE part ENABLE TRIGGER stamp", "ALTER TABLE orders DISABLE TRIGGER stamp"),
               fires_after(False, OFF, "COMMENT ON TRIGGER stamp ON orders IS 'marks new orders'"),
               fires_after(False, OFF, "ALTER TRIGGER stamp ON orders RENAME TO mark"),
               fires_after(True, OFF, "ALTER TABLE part ENABLE TRIGGER stamp"))
