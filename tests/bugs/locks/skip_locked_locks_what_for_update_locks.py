"""S2: at PostgreSQL's READ COMMITTED, FOR UPDATE SKIP LOCKED returns a row that another holds FOR KEY SHARE, and lets new children in.

docs/read-committed.md admits the first half.
Cause: `Execution::lock` (crates/sql/executor/src/execute/lock.rs) passes only the rows' own keys to `lock_available`, without `in_scope`.
It then promises existence keys that it never took.
Fix: pick each row together with its existence key.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE steps (job int REFERENCES jobs)", "INSERT INTO jobs VALUES (1)")
    a.must("BEGIN", "SELECT * FROM jobs FOR KEY SHARE")
    taken = b.rows("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
    a.must("COMMIT")
    time.sleep(0.3)
    a.must("BEGIN")
    assert a("SELECT id FROM jobs FOR UPDATE SKIP LOCKED") == 1
    b.waiting("INSERT INTO steps VALUES (1)", 1)
    expect_all(
        ("rows taken while another shares their key", taken, []),
        ("children added while their parent is locked", a("SELECT count(*) FROM steps"), 0),
    )
