"""S2: ALTER TABLE fails on old rows that a NOT VALID constraint excuses, and on a foreign key whose two columns it renumbers together.

PostgreSQL does all of these. `copy_rows` (crates/sql/executor/src/ddl/task.rs) tests every CHECK by `complete_row`, validated or not.
`change_type` (ddl/alter.rs) validates every foreign key of the column, valid or not, and `alter_table` runs each command's tasks
before the next command. Skip what is not validated, and validate foreign keys at the statement's end.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int, other int, up int)", "INSERT INTO t VALUES (1, -1, 0, 7)",
           "ALTER TABLE t ADD CHECK (n > 0) NOT VALID",
           "CREATE TABLE child (id int PRIMARY KEY, parent int)", "INSERT INTO child VALUES (1, 9)",
           "ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES t NOT VALID",
           "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree)", "INSERT INTO tree VALUES (1, NULL), (2, 1)")
    expect_all(("retyping another column", a("ALTER TABLE t ALTER other TYPE text"), -1, "0A000"),
               ("adding a column", a("ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()"), -1, "0A000"),
               ("retyping a foreign key", a("ALTER TABLE child ALTER parent TYPE smallint"), -1, "0A000"),
               ("renumbering", a("ALTER TABLE tree ALTER id TYPE int USING id + 10, ALTER up TYPE int USING up + 10"), -1, "0A000"))
