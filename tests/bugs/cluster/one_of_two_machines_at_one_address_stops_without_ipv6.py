"""S5: where IPv6 is switched off or filtered, a replaced machine without a log that wakes at its successor's address runs on beside it. No commit is lost.

Seen on 9efac7c5. The two find each other by link-local IPv6 (crates/base/runtime/src/nearby.rs). Over IPv4 each drops what the other sends,
because that comes from its own address. journal/bugs/two-machines-at-one-address-both-ran-on.md has more.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    expect(statuses_of_twins(f, has_ipv6=False), (1, None), (None, 1), what="the exit statuses of `run` on the old machine and on the new one")
