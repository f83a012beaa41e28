"""S5: ATTACH PARTITION takes a table that PostgreSQL rejects: one whose check of the parent's name is NO INHERIT, or whose row trigger has a transition table.

Promise: D50.
Cause: `attach` in crates/sql/ddl/src/partition.rs looks at neither.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (year int CONSTRAINT modern CHECK (year > 0)) PARTITION BY LIST (year)",
           "CREATE TABLE private (year int CONSTRAINT modern CHECK (year > 0) NO INHERIT)", "CREATE TABLE watched (LIKE orders INCLUDING CONSTRAINTS)",
           "CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
           "CREATE TRIGGER watch AFTER INSERT ON watched REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION watch()")
    expect_all(("NO INHERIT", a("ALTER TABLE orders ATTACH PARTITION private FOR VALUES IN (1)"), "42P17", "0A000"),
               ("a transition table", a("ALTER TABLE orders ATTACH PARTITION watched FOR VALUES IN (2)"), "0A000"))
