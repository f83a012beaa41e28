"""S5: while its gateway's memory is scarce, a listener can lose its connection with less than 64 MB unread. It must connect and listen again.

Seen on 255b9289. That keeps the gateway within its limit. PostgreSQL keeps its queue on disk, and fails the sender when that is full.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, gateway_memory=512) as c:
    sender, listeners = Session(c.url), [Session(c.url) for _ in range(12)]
    for number, listener in enumerate(listeners):
        listener.must(f"LISTEN c{number}", "BEGIN")
        for _ in range(500):
            sender(f"SELECT count(pg_notify('c{number}', repeat('x', 7900) || g)) FROM generate_series(1, 12) g")
    expect_all(*((f"listener {number}, with 47 MB unread", (it("COMMIT"), it("SELECT 1")), (-1, 1)) for number, it in enumerate(listeners)))
