"""S5: a dump disables the trigger of a partition's partition before it creates that trigger.

This describes commit 662f95e3. PostgreSQL 15's own dump fails in the same way.
"""
from _dump import restored
from rig import *

with cluster(gateways=1) as it:
    Session(it.url).must("CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
                         "CREATE TABLE orders (id int) PARTITION BY LIST (id)", "CREATE TABLE old PARTITION OF orders DEFAULT PARTITION BY LIST (id)",
                         "CREATE TABLE archived PARTITION OF old DEFAULT",
                         "CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp()", "ALTER TABLE archived DISABLE TRIGGER stamp")
    copy, errors = restored(it.url)
    expect_all(("the restore's errors", errors, []),
               ("the disabled triggers", copy.rows("SELECT tgrelid::regclass::text FROM pg_trigger WHERE tgenabled = 'D'"), [("archived",)]))
