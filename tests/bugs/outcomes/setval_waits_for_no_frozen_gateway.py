"""S5: `setval` and ALTER SEQUENCE of a busy sequence take ten seconds while another gateway is frozen, although that should interrupt nobody for a second.

Seen on 18dfe327. It breaks D6. The wait is what keeps the frozen gateway from repeating a number when it wakes, so it must not simply be dropped.
Fix: lend blocks for under a second at a time, or have a gateway ask for the present before it draws from one after a silence.
"""
# Slow set: takes long, judges a time.
from rig import *

with cluster() as c:
    setter, drawer = Session(c.urls[0]), Session(c.urls[1])
    gateway = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[1])
    setter.must("CREATE SEQUENCE ids CACHE 32")
    drawer.must("SELECT count(nextval('ids')) FROM generate_series(1, 5000)")
    send(signal.SIGSTOP, gateway)
    began = time.monotonic()
    setter.must("SELECT setval('ids', 1000000)")
    seconds = time.monotonic() - began
    send(signal.SIGCONT, gateway)
    expect(drawer("SELECT nextval('ids') > 1000000"), True, "40001", what="that the woken gateway draws after the million")
    expect(seconds < 1, True, what=f"that setval, which took {seconds:.1f} s, took under a second")
