"""S2: At PostgreSQL's READ COMMITTED, an `INSERT … SELECT` that has waited for a rival's key also copies rows that were committed after it began.

PostgreSQL looks again only at the row that it waited for. docs/read-committed.md admits the difference.

Promises: D240, D50.
Cause: the whole statement is run again at a newer snapshot (a guess).
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    copier, rival = Session(s.urls[0]), Session(s.urls[1])
    rival.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE billed (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
               "BEGIN", "INSERT INTO billed VALUES (1)")
    copied = copier.waiting("INSERT INTO billed SELECT id FROM orders ON CONFLICT DO NOTHING")
    rival.must("INSERT INTO orders VALUES (2)", "COMMIT")
    expect(copied.result(), 0, what="the rows that are copied")
