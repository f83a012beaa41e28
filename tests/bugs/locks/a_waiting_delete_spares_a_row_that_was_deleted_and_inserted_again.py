"""S2: under PostgreSQL's READ COMMITTED, a DELETE that has waited removes a row that its rival deleted and inserted again with the same key.

Seen at fce66e0. PostgreSQL spares all of the rival's new rows, and this spares only those with new keys.
Cause: a second run knows the rows that it had found only by their keys (crates/commit/transaction/src/state/found_rows.rs).
Fix: also ask whether the key has been vacated since.
"""
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE tags (id int PRIMARY KEY)", "INSERT INTO tags VALUES (1)",
           "BEGIN", "DELETE FROM tags", "INSERT INTO tags VALUES (1), (2)")
    delete, watcher = b.waiting("DELETE FROM tags"), Session(s.url)
    while not delete.done() and not watcher("SELECT count(*) FROM pg_locks WHERE NOT granted"):
        time.sleep(0.1)
    a.must("COMMIT")
    expect(delete.result(), 0, what="the rows deleted")
