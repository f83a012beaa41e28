"""S5: at READ COMMITTED, a duplicate of a unique value fails at once if a rival is changing its row's primary key, where PostgreSQL first waits for that rival.

Seen on 7a86f31. If the rival goes on to delete the row, PostgreSQL takes the insert.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    rival, one = Session(s.url), Session(s.url)
    rival.must("CREATE TABLE fans (id int PRIMARY KEY, email text UNIQUE)", "INSERT INTO fans VALUES (1, 'a')", "BEGIN", "UPDATE fans SET id = 2")
    inserted = one.waiting("INSERT INTO fans VALUES (3, 'a')", 1)
    rival.must("DELETE FROM fans", "COMMIT")
    expect(inserted.result(20), 1, what="the insert")
