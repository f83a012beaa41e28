"""S1: COPY data that has arrived together is joined into one piece. No row may be lost or split, and what follows it must be run.

This guards the fix of `a_stopped_clock_repeats_no_number_in_a_running_copy`, and has shown no bug.
"""
from rig import *
from _pipelines import *

ROWS = 30000
DATA = "".join(f"{n}\n" for n in range(ROWS)).encode()


def query(text):
    return message(b"Q", text.encode() + b"\0")


def copied(sizes, ending):
    dice, wire, pieces, rest = random.Random(1), Wire(s.url), [], memoryview(DATA)
    while rest:
        size = dice.choice(sizes)
        pieces.append(message(b"d", bytes(rest[:size])) + message(b"H") * (dice.random() < 0.01))
        rest = rest[size:]
    one.must("TRUNCATE t")
    wire.socket.sendall(query("COPY t (n) FROM STDIN") + b"".join(pieces) + ending + query("SELECT 1"))
    return wire.answers() + wire.answers(), one.rows("SELECT count(DISTINCT id), count(DISTINCT n), max(n) FROM t")


with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t (id bigserial, n int)")
    whole = [f"COPY {ROWS}", "SELECT 1"], [(ROWS, ROWS, ROWS - 1)]
    expect_all(
        *((f"messages of {sizes} bytes", copied(sizes, message(b"c")), whole) for sizes in ([0, 1, 7], [5, 4091, 20000], [3, 70000])),
        ("a COPY that is given up", copied([7], message(b"f", b"no\0")), (["57014", "SELECT 1"], [(0, 0, None)])),
    )
