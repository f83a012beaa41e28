"""S5: a statement that takes and frees a session's advisory lock for each of more than 1,024 numbers fails with 54000, though it never holds two.

Seen at 5f342bb5.
Cause: a lock's row is given up only when the statement ends, and counts against the limit until then.
"""
# Slow set: takes long.
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE done (n int)")
    loop = """DO $$ BEGIN FOR n IN 1..2500 LOOP
        PERFORM pg_advisory_lock(n % 1200); INSERT INTO done VALUES (n); PERFORM pg_advisory_unlock(n % 1200);
    END LOOP; END $$"""
    expect((a(loop), b("SELECT count(*) FROM done"), b("SELECT pg_try_advisory_lock(1)")), (-1, 2500, True))
