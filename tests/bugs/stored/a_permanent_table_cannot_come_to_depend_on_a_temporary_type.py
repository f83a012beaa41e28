"""S4: a permanent table whose check names a temporary domain without its schema is accepted, and cannot be read or altered once that session has ended.

docs/sql.md says that nothing permanent may depend on a temporary object. `keep_temporary_objects_apart` (crates/sql/executor/src/ddl/temporary.rs) looks for
"pg_temp" in the stored text, but `path_for_stored` ends in `pg_temp`, so `keep_meaning` leaves the name bare. The same goes for a sequence in a default.
In other sessions the name then means their own temporary object, if they make one, so they can choose what the check tests.

Fix: decide by the oids that the bound text uses, and search the temporary schema only for temporary objects' text.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    author, other = Session(s.url), Session(s.url)
    author.must("CREATE DOMAIN pg_temp.positive int CHECK (VALUE > 0)")
    author("CREATE TABLE orders (cents int CONSTRAINT is_positive CHECK (cents::positive IS NOT NULL))")
    author.must("CREATE TABLE IF NOT EXISTS orders (cents int)", "INSERT INTO orders VALUES (5)")
    author.connection.close()
    time.sleep(2)
    expect_all(
        ("reading the table", other("SELECT cents FROM orders"), 5),
        ("dropping the check", other("ALTER TABLE orders DROP CONSTRAINT IF EXISTS is_positive"), -1),
    )
