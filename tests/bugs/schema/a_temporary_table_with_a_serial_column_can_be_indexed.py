"""S5: CREATE INDEX, ADD UNIQUE and SET NOT NULL fail on a temporary table that has a serial column.

docs/sql.md says that temporary tables are ordinary ones. The error is 'the system table pg_temp_….t_id_seq is not supported', or
42883 or 42704 if the table names a temporary function or type. `Task::advance` and `Task::conclude` in
crates/sql/executor/src/ddl/task.rs put the shared catalog in the session's place without `Context::own_view`, so the temporary
schema is out of reach. Use `own_view` there, as `rewrite::finish` does, or never build online on a temporary table.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TEMP TABLE t (id serial, v int, w int)", "INSERT INTO t (v, w) VALUES (1, 1)")
    expect_all(("CREATE INDEX", a("CREATE INDEX ON t (v)"), -1),
               ("ADD UNIQUE", a("ALTER TABLE t ADD UNIQUE (w)"), -1),
               ("SET NOT NULL", a("ALTER TABLE t ALTER v SET NOT NULL"), -1))
