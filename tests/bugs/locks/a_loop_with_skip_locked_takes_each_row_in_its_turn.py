"""S2: a FOR loop over SKIP LOCKED that has an EXIT or a RETURN leaves out a free row that was updated during an earlier round. Any other locks all its rows before its first round.

Seen on 18dfe327 too. The row is left for the next such loop.
Cause: SKIP LOCKED passes over a row that has changed since its statement's snapshot (`look_again_if_stale`, in crates/commit/transaction/src/locks).
Fix: have a loop's query look again at such a row, as it does after a wait.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

with server() as s:
    sessions = read_committed(s)
    expect_all(("with EXIT", sweep(*sessions, CHANGE, leave="EXIT WHEN job > 100;"), (1, 100)),
               ("without", sweep(*sessions, "SELECT id FROM jobs WHERE id = 100 FOR UPDATE NOWAIT"), (100, 100)))
