"""S5: a dump disables a partition's inherited trigger before it creates that trigger. The restore fails there with 42704, or goes on with the trigger enabled.

That happens if the partition's name sorts before its parent's. With `pg_restore --jobs` it was also seen with the names in the other order.

Promise: D97.
Cause (a guess): `pg_depend`, in crates/sql/introspection/src/pg_catalog.rs, has no row from a partition's copy of a trigger to the original.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the partition's name sorts last.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, part = Session(s.url), "orders_archived" if os.environ.get("CONTROL") else "archived_orders"
    a.must("CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'", "CREATE DATABASE again",
           "CREATE TABLE orders (id int) PARTITION BY LIST (id)", f"CREATE TABLE {part} PARTITION OF orders DEFAULT",
           "CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp()", f"ALTER TABLE {part} DISABLE TRIGGER stamp")
    again = s.url.rpartition("/")[0] + "/again"
    dump = subprocess.run([POSTGRES / "pg_dump", s.url], capture_output=True, text=True, check=True).stdout
    restore = subprocess.run([POSTGRES / "psql", "-q", again], input=dump, capture_output=True, text=True)
    expect_all(("the restore's errors", restore.stderr, ""),
               ("the disabled triggers", Session(again)("SELECT count(*) FROM pg_trigger WHERE tgenabled = 'D'"), 1))
