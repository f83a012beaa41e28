"""S5: a write through a view of one table gets 55000 if the view has `FOR UPDATE`. PostgreSQL writes the row.

`information_schema.views` calls the view not updatable too. 0.4.0 has it too.
Promises: D50, D245.
Cause: `view_as_target` in `planner/src/bind/view.rs` gives `not_updatable` for it.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE jobs (id int PRIMARY KEY, done bool)", "INSERT INTO jobs VALUES (1, false)",
                 "CREATE VIEW open_jobs AS SELECT * FROM jobs WHERE NOT done FOR UPDATE")
    expect(session("UPDATE open_jobs SET done = true"), 1, "0A000", what="the update")
