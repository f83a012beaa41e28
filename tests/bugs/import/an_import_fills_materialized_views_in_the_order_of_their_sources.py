"""S4: an import fails for good, after it has opened the target, if a materialized view reads another through a view, and that one groups by a primary key.

`pg_dump` then creates the inner one last. The importer fills them in that order, gets 55000, and does so again at each further run.
Neither view can be read until the operator has filled the inner one.

Promise: D375.
Cause: `translate` in crates/operate/import/src/schema.rs takes the order of the refreshes from that of the creations.
Seen 3 of 3. It holds with CONTROL=1, which groups by both columns.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE TABLE events (id int PRIMARY KEY, title text)", "INSERT INTO events VALUES (1, 'a tour')",
                          f"CREATE MATERIALIZED VIEW sales AS SELECT id, title, count(*) FROM events GROUP BY id{', title' if os.environ.get('CONTROL') else ''}",
                          "CREATE VIEW shown AS TABLE sales", "CREATE MATERIALIZED VIEW best AS SELECT title FROM shown")
    for _ in range(2):
        done = ledgerline("import", "--from", old.url, "--to", new.url)
        print(done.stderr)
        if done.returncode == 0:
            break
    expect_all(("the importer's exit code", done.returncode, 0), ("the view", Session(new.url)("TABLE best"), "a tour"))
