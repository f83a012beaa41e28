"""S5: A session that logs in while a plain DROP DATABASE is committing is let in, and then loses its database as if by FORCE.

PostgreSQL has the login wait and fail. Here `require_unused` (crates/sql/executor/src/ddl/database.rs) asks the gateways for
their sessions before the commit, and nothing keeps a login out between the two. The journals are paused to widen that moment.
Fix: commit a leased mark that closes the database to logins, ask the gateways, and only then drop it.
"""
# Slow set: judges a time.
from rig import *

with cluster() as c:
    admin = Session(c.urls[0])
    admin.must("CREATE DATABASE shop")
    journals = c.pids("journal")
    send(signal.SIGSTOP, *journals)
    try:
        dropping = admin.waiting("DROP DATABASE shop", 1)
        login = meanwhile(lambda: Session(c.urls[1], dbname="shop"))
        time.sleep(1)
    finally:
        send(signal.SIGCONT, *journals)
    dropped, is_in = dropping.result(60), login.exception(60) is None
    print(f"DROP DATABASE gave {dropped}, and the login {'succeeded' if is_in else 'failed'}")
    expect(is_in and not isinstance(dropped, str), False, what="whether both succeeded")
