"""S2: a cursor FOR UPDATE locks rows that it has not fetched, so another worker's SKIP LOCKED passes over them.

Cause: `stream` (crates/sql/session/src/session/run.rs) makes all rows of a query that locks at once, since a lock may have it run again.
Fix: keep the candidates unlocked, and lock each at its fetch, reading it again if it has changed.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)",
           "BEGIN; DECLARE open CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE", "FETCH open")
    expect(b.rows("SELECT id FROM jobs FOR UPDATE SKIP LOCKED"), [(2,)], what="the job that has not been fetched")
