"""S5: two machines without a log that both answer for one address on one network both run on, and take each other's connections.

This describes commit 52085ce. Each finds itself under its name. A neighbour talks with one at a time, so it answers only the one that it would find
(`life_for_neighbours` in crates/operate/ledgerline/src/name.rs). Here the neighbours' tables of addresses keep to the new machine.

No fix is known. Counted at its interface, the old machine received no IP packet in 80 s. So it cannot be told from a sound machine that is
cut off, which must run on. To stop the new one instead would stop the only one that can be reached. journal/bugs/a-name-was-judged-from-one-side.md has more.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    expect(statuses_of_twins(f), (1, None), (None, 1), what="the exit statuses of `run` on the old machine and on the new one")
