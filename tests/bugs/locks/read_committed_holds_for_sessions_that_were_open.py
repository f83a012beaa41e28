"""S2: a session that connected before ALTER DATABASE ... SET ledgerline.read_committed walks through the table locks of all later sessions.

docs/read-committed.md lists this under "When 40001 remains", but nobody gets 40001: the write commits, and so does the holder, who has seen the table change.
`Context::locks_keys` (crates/sql/executor) goes by the setting at login. Fix: decide by the catalog of each transaction, or refuse the ALTER while others are connected.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE shop")
    old = Session(s.urls[0], dbname="shop")
    old.must("CREATE TABLE t (id int PRIMARY KEY)", "SET lock_timeout = '500ms'")
    if Session(s.url)("ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'") == -1:
        holder = Session(s.urls[1], dbname="shop")
        holder.must("BEGIN; LOCK TABLE t")
        old("INSERT INTO t VALUES (1)")
        seen = holder("SELECT count(*) FROM t")
        expect((seen, holder("COMMIT")) == (1, -1), False, what="a locked table was written, and its holder committed")
