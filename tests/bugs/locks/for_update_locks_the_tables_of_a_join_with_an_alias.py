"""S2: `SELECT … FROM (a JOIN b …) AS j FOR UPDATE` succeeds and locks nothing.

`Binder::join` in crates/sql/planner/src/bind/from.rs forgets the relations within a join that has an alias, and `Binder::lock` in bind/lock.rs
passes over the join itself. With no table left, it returns the plan unlocked.
Fix: give such a join a `Lockable`, as a subquery has.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    holder, rival = Session(s.url), Session(s.url)
    holder.must("CREATE TABLE seats (id int PRIMARY KEY)", "CREATE TABLE prices (id int PRIMARY KEY)",
                "INSERT INTO seats VALUES (1)", "INSERT INTO prices VALUES (1)", "BEGIN")
    if holder("SELECT id FROM (seats JOIN prices USING (id)) AS offer FOR UPDATE") != "0A000":
        expect(rival("SELECT id FROM seats FOR UPDATE NOWAIT"), "55P03", what="a rival's try for the locked seat")
