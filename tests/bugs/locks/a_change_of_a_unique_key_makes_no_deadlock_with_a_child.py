"""S5: at PostgreSQL's READ COMMITTED, an update of a parent's unique key holds the row while it waits for an open child.

If the child's transaction then updates its parent, they deadlock, and one gets 40P01. PostgreSQL waits before it takes the row.
The write locks the row first, and the row's key only once it knows that the key changes. The default level gives the row back for that wait.
"""
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    buyer, clerk = Session(s.url), Session(s.url)
    buyer.must("CREATE TABLE fans (id int PRIMARY KEY, email text UNIQUE, note text)", "INSERT INTO fans VALUES (1, 'old')",
               "CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans)")
    buyer.must("BEGIN", "INSERT INTO orders VALUES (1, 1)")
    clerk.must("BEGIN", "SELECT FROM orders")
    change = clerk.waiting("UPDATE fans SET email = 'new' WHERE id = 1", 0)
    while not Session(s.url)("SELECT count(*) FROM pg_locks WHERE NOT granted"):
        assert not change.done(), "the update has not waited for the child"
    time.sleep(0.5)
    noted = buyer("UPDATE fans SET note = 'regular' WHERE id = 1")
    buyer.must("COMMIT")
    expect((noted, change.result(30)), (1, 1), what="the two updates")
