"""S4: answers are kept back while the rest of their pipeline is awaited. A client that waits for them must still get them.

This guards the fix of `a_long_pipeline_that_is_sent_whole_needs_no_retry`, and has shown no bug.
"""
from rig import *
from _pipelines import *

ONE = bind("SELECT 1") + execute()


def hears(tag, count, *messages):
    wire = Wire(s.url)
    wire.socket.settimeout(20)
    meanwhile(wire.socket.sendall, b"".join(messages))
    with contextlib.suppress(TimeoutError):
        while count:
            heard, length = struct.unpack("!ci", wire.input.read(5))
            wire.input.read(length - 4)
            count -= heard == tag
    return count == 0


with cluster() as s:
    expect_all(
        ("no Sync", hears(b"C", 1, ONE), True),
        ("half of a long message", hears(b"C", 1, ONE, bind("SELECT 2" + " " * 50000)[:30000]), True),
        ("an error", hears(b"E", 1, bind("SELECT 1 / 0"), execute()), True),
        ("more answers than a buffer holds", hears(b"C", 5000, ONE * 5000), True),
    )
