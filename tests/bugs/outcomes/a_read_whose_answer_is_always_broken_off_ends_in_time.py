"""S5: if its connections are reset every second, a read of a long row over a slow link got its 40001 after up to 14 s. The promise is 2 s.

Seen on bc22ee0d, and not on 4f9b8974. Each new beginning of the answer was excused (crates/commit/transaction/src/read/inflow.rs), although the bytes of the last one were lost.
The row needs over 4 s here, so it can never arrive.
"""
# Slow set: takes long, judges a time.
from rig import *
from _machines import *

BYTES = 12800000

in_a_network_of_its_own()
with one_long_letter(BYTES) as (f, one):
    links = Links(f, f[3])
    limit_network(24)
    for _ in range(3):
        began, resets = time.monotonic(), []
        read = meanwhile(lambda: (one("SELECT length(body) FROM letters WHERE id = 1 AND random() < 2"), time.monotonic() - began))
        for moment in range(30):
            time.sleep(max(0, began + moment + 0.7 - time.monotonic()))
            if read.done():
                break
            resets += links.reset()
        answer, waited = read.result()
        print(f"{answer!r} after {waited:.2f} s")
        assert resets, "this needs leave to use ptrace"
        if waited > 2.5:
            raise Bug(f"the read gave {answer!r} after {waited:.2f} s")
        expect(answer, "40001")
        # What is still on its way is not to slow the next read.
        time.sleep(1)
        links.reset()
        time.sleep(2)
