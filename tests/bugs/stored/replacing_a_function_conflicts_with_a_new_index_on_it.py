"""S4: CREATE OR REPLACE FUNCTION and a concurrent CREATE INDEX on that function both commit, and the table is then unreadable.

Each is refused after the other, since an index cannot call PL/pgSQL. docs/sql.md says that where the only link is a name in stored
text, the later commit fails. But in crates/sql/executor/src/ddl/difference.rs, `note_mentions` requires the key of the routine's
bare name, whereas `note_alterations` touches only that of its signature when it is replaced. It should touch both.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
           "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)",
           "BEGIN", "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'")
    index = b.waiting("CREATE INDEX ON t (f(v))", 1)
    print(f"COMMIT gave {a('COMMIT')}, and CREATE INDEX {index.result(30)}")
    expect(a("SELECT count(*) FROM t"), 1, what="SELECT")
