"""S4: After a function that another calls is replaced, renamed or dropped, a table whose CHECK calls the outer one cannot even be read.

Every SELECT fails with 0A000, and so does ALTER TABLE … DROP CONSTRAINT. The table comes back only if somebody restores the inner
function. `check_stored_calls` and `callers_of` (crates/sql/executor/src/ddl/routine.rs) look only at objects whose own text names
the changed routine, though `Binder::layout` binds the outer function's body, with all that it names, at each use of the table.
An enum that the body names does the same, and so does another table whose row type a check uses. Bind every table
again after such a change and refuse it if one breaks, or let a table be read and altered without its checks.
"""
# Expected to fail until its bug is fixed.
from rig import *

CHANGES = {"replaced": "CREATE OR REPLACE FUNCTION inner_{0}(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
           "renamed": "ALTER FUNCTION inner_{0} RENAME TO another",
           "dropped": "DROP FUNCTION inner_{0}"}
with server() as s:
    a, cases = Session(s.url), []
    for name, change in CHANGES.items():
        a.must(f"CREATE FUNCTION inner_{name}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
               f"CREATE FUNCTION outer_{name}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_{name}($1)'",
               f"CREATE TABLE t_{name} (id int PRIMARY KEY CHECK (outer_{name}(id) > 0))", f"INSERT INTO t_{name} VALUES (1)")
        a(change.format(name))
        cases.append((f"SELECT after the inner function was {name}", a(f"SELECT id FROM t_{name}"), 1))
    a.must("CREATE TABLE shape (x int)", "CREATE TABLE t (id int CHECK ((ROW(id)::shape).x > 0))", "INSERT INTO t VALUES (1)")
    a("ALTER TABLE shape RENAME x TO y")
    expect_all(*cases, ("SELECT after a row type was changed", a("SELECT id FROM t"), 1))
