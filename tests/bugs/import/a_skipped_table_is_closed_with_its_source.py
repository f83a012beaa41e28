"""S5: after the cut-over, a table that --skip-unsupported had left behind still took writes in the source, after BEGIN READ WRITE.

Observed at 776396c. Only the carried tables were given the trigger that refuses writes.
"""
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE stands (corner point)")
    with Import(p.url, c.url, "--skip-unsupported") as moving:
        assert moving.cut_over()
    expect(Session(p.url)("BEGIN READ WRITE; INSERT INTO stands VALUES ('(0,0)'); COMMIT"), "25006", what="a write to the source")
