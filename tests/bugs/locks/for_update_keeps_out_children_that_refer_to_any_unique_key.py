"""S2: at PostgreSQL's READ COMMITTED, FOR UPDATE of a parent does not keep out children whose foreign key refers to a UNIQUE column.

So "lock the parent, count its children, add one" passes its limit. docs/read-committed.md says that FOR UPDATE waits for a new child.
Cause: a child locks the existence key beside the entry of the *referenced index* (`hold_parents`, crates/sql/executor/src/execute/foreign.rs).
FOR UPDATE locks only the one beside the row (`in_scope`, execute/lock.rs). They are the same key only for the primary key.
Fix: have FOR UPDATE also lock the existence key of each referenced index, or have children lock the row's.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE events (id int PRIMARY KEY, code text UNIQUE)", "INSERT INTO events VALUES (1, 'final')",
           "CREATE TABLE tickets (id int PRIMARY KEY, code text REFERENCES events (code))")
    a.must("BEGIN", "SELECT * FROM events WHERE id = 1 FOR UPDATE")
    b.waiting("INSERT INTO tickets VALUES (1, 'final')", 1)
    expect(a("SELECT count(*) FROM tickets"), 0, what="children that were added while their parent was locked")
