"""S2: an OR of a list of over 256 ids, a range of ids and another index loses some rows, or gives one twice, if the rows are wide.

Promises: D149, D57 and D50.
Cause: `fetch` (crates/sql/executor/src/query/reader.rs) puts off the keys of a long list, and fetches only about 4 MB of their rows.
`row_keys` (crates/sql/executor/src/query/contest.rs) unites the readers' points and waiting rows, but not the keys that are still put off.
Those are lost, or, in the first reader, read again beside the united keys.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 makes the rows narrow, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

WIDTH = 100 if os.environ.get("CONTROL") else 17000
IDS = [list(range(1, 301))]

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE documents (id int PRIMARY KEY, owner int, body text)",
        "CREATE INDEX ON documents (owner)",
        f"INSERT INTO documents SELECT n, n, repeat('x', {WIDTH}) FROM generate_series(1, 600) n")
    expect_all(
        ("the list comes second", session("SELECT count(*) FROM documents WHERE owner = 500 OR id = ANY(%s) OR id > 595", IDS), 306),
        ("the list comes first", session("SELECT count(*) FROM documents WHERE id = ANY(%s) OR id > 595 OR owner = 290", IDS), 305))
