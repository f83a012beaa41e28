"""S1: Two `promote`s on each of two standbys, all at once, might open both, or neither, or one that lacks commits.

Promises: D156 and D355. All four are held until each has come to its question, and again until both standbys have come to the heir.
"""
# Slow set: takes long.
from _switch import *

with switch(standbys=2) as s:
    gates = dict(question=threading.Barrier(4), heir=threading.Barrier(4))

    def gather(method, name):
        if gate := gates.get(name.rpartition(".")[2]):
            with contextlib.suppress(threading.BrokenBarrierError):
                gate.wait(8)

    s.near.hitch = gather
    outcomes = [outcome(it) for it in [s.promote(standby=number) for number in (0, 0, 1, 1)]]
    codes = [code for code, _ in outcomes]
    expect(codes, [0, 0, 1, 1], [1, 1, 0, 0], what=f"the exits ({outcomes})")
    s.expect_only(s.standbys[codes[0]], "after four promotions")
