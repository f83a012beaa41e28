"""S5: a transaction that draws from a block of numbers gets 40001 if snapshots stall for two seconds, although the block has eight more to live.

Seen on 8e534399, and not on 782cca0b. The call asks for a snapshot, to learn of any `setval`, and had no more patience than a short read.
"""
# Slow set: judges a time.
from rig import *

with cluster() as c:
    drawer, sequencers = Session(c.url), c.pids("sequencer")
    drawer.must("CREATE SEQUENCE ids CACHE 32", "BEGIN", "SELECT count(nextval('ids')) FROM generate_series(1, 5000)")
    send(signal.SIGSTOP, *sequencers)
    time.sleep(0.5)
    drawn = drawer.waiting("SELECT nextval('ids')", 3)
    send(signal.SIGCONT, *sequencers)
    expect(drawn.result(30), 5001)
