"""S5: While a row of 40 MB travels from the routers to storage and the checkers, nobody can read or write any other row.

Every later epoch waited behind it in the stream. It needs `unshare`, `ip` and `tc`.
"""
# Slow set: takes long, judges a time.
import time

from _machines import THREE, fleet, in_a_network_of_its_own, limit_network
from rig import Session, expect_all, meanwhile

in_a_network_of_its_own()
with fleet(*THREE) as f:
    loader, reader = Session(f[0].url), Session(f[0].url)
    loader.must("CREATE TABLE files (id int PRIMARY KEY, body text); CREATE TABLE small (id int PRIMARY KEY); INSERT INTO small VALUES (1)")
    limit_network(megabits=500)
    load, answers, longest = meanwhile(loader, "INSERT INTO files VALUES (1, repeat('x', 40000000))"), set(), 0
    while not load.done():
        began = time.monotonic()
        answers.add(reader("SELECT id FROM small WHERE id = 1"))
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.2)  # Too seldom for the gateway to cache the table.
    print(f"the longest read took {longest:.2f} s")
    expect_all(("the load", load.result(), 1), ("a bystander's answers", answers, {1}), ("whether each took under a second", longest < 1, True),
               ("the row's length", reader("SELECT length(body) FROM files"), 40_000_000))
