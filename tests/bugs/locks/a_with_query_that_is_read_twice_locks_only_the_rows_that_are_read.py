"""S2: a WITH query FOR UPDATE that is read twice locks all of its rows, so another worker's SKIP LOCKED passes over those that nobody read.

Seen at fce66e0.
Cause: `cte_scan` (crates/sql/executor/src/execute/operators.rs) makes such a query whole before its first row is used.
Fix: have its readers share one cursor, and keep the rows that it has made so far.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)", "BEGIN",
           """WITH open AS (SELECT id FROM jobs ORDER BY id FOR UPDATE)
              SELECT (SELECT id FROM open LIMIT 1), (SELECT id FROM open LIMIT 1)""")
    expect(b.rows("SELECT id FROM jobs FOR UPDATE SKIP LOCKED"), [(2,)], what="the job that has not been read")
