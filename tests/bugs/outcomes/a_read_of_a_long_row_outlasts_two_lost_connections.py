"""S5: if its connections are reset twice, a read of a long row over a slow link gets 40001 although it has hardly waited. Receiving rows is not to count as waiting. No answer is wrong.

Seen on fd00f39a. On 4f9b8974 it failed without any reset. The second loss takes back all time that bytes had excused
(`Pending::is_late` in crates/commit/transaction/src/read/lookups.rs). A fix must still end a read whose answer is always broken off.
"""
# Slow set: takes long, judges a time.
from rig import *
from _machines import *

BYTES = 12800000


def reset_twice(links):
    for pause in (1.2, 1):
        time.sleep(pause)
        assert links.reset(), "this needs leave to use ptrace"


in_a_network_of_its_own()
with one_long_letter(BYTES) as (f, one):
    links = Links(f, f[3])
    limit_network(24)
    for _ in range(3):
        resets = meanwhile(reset_twice, links)
        links.expect_answer(meanwhile(one, "SELECT length(body) FROM letters WHERE id = 1 AND random() < 2"), BYTES)
        resets.result()
        links.wait_for_quiet()
