"""S5: after a pause of the sequencer, a lone ALTER TABLE … SET NOT NULL fails with 40001 ("nothing was committed"), and yet it has been applied (promise 5).

Cause: the last commit of an online change is an errand (`Task::conclude`, crates/sql/executor/src/ddl/task.rs), and `Services::aside`
(crates/sql/executor/src/services.rs) turns an errand's unknown outcome into a timeout, so that it never shows as 40003. Here the next try finds that the first
has committed, and takes that for a rival's doing. If the outage outlasts all tries, any online change ends so: an index, a constraint, or `rewrite::finish`,
where a client that retries as it is told would apply its USING twice.
Fix: remember that a try's outcome was unknown, and then report success if the change is there, and 40003 if that cannot be found out.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _doubt import *

for attempt in range(3):
    with cluster() as c:
        a = Session(c.url)
        a.must("CREATE TABLE orders (id int PRIMARY KEY, buyer int)", "INSERT INTO orders SELECT n, n FROM generate_series(1, 300000) AS n")
        told = with_last_commit_in_doubt(c, "ALTER TABLE orders ALTER buyer SET NOT NULL",
                                         "SELECT count(*) > 0 FROM pg_depend WHERE classid = 'pg_constraint'::regclass"
                                         " AND objid NOT IN (SELECT oid FROM pg_constraint)", outage_seconds=10)
        is_applied = a("SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname = 'buyer'")
        expect(is_applied, *{-1: [True], "40003": [False, True]}.get(told, [False]), what=f"whether the column is NOT NULL, after the answer {told}")
