"""S4: one connection of a role whose statements may take 0.1 s keeps all 64 helper threads busy, long after it has left. Meanwhile nobody can run a statement of over 2 KB.

A statement that is stopped abandons its helper (crates/base/governor/src/helper.rs), which goes on, and its session may at once start another.
`crypt` at cost 16 (crates/sql/types/src/functions/extensions.rs) takes some seconds. The wait is about 250 s divided by the gateway's cores. This gives it one.

Fix: let a session have one helper at a time, counting those that it has abandoned, and hash in steps that have checkpoints.
"""
# Slow set: takes long.
from rig import *
from _roles import *

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})

with cluster(gateways=1, journals=1) as c:
    shop = Session(c.url)
    shop.must("CREATE EXTENSION pgcrypto", "CREATE USER eve", "ALTER ROLE eve SET statement_time_limit = '100ms'", "SET statement_timeout = '10s'")
    eve = log_in(c.url, "eve")
    for _ in range(200):
        eve("SELECT crypt('x', gen_salt('bf', 16))")
    eve.connection.close()
    expect(shop(f"SELECT length($${'x' * 3000}$$)"), 3000, what="a statement of 3 KB, within 10 s, after eve has left")
