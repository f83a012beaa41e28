"""S5: DROP DATABASE of a database that nobody uses fails with 55006 while a gateway is silent, although a fault may show only as a retryable error.

Seen on 18dfe327. It breaks B8. At 95cb781 nobody was asked.
Cause: `require_unused` in crates/sql/executor/src/ddl/database.rs. Fix: say 40001 if the only obstacle is a gateway that does not answer.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    session = Session(c.urls[0])
    session.must("CREATE DATABASE unused")
    gateway = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[1])
    send(signal.SIGSTOP, gateway)
    answer = meanwhile(session, "DROP DATABASE unused")
    time.sleep(10)
    send(signal.SIGCONT, gateway)
    expect(answer.result(60), -1, "40001", what="the answer to the DROP")
