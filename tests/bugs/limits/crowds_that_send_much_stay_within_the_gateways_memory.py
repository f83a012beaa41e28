"""S4: thousands of sessions that each send one message of 60 KB, or begin one of 16 KB, take their gateway far past --gateway-memory. So do COPYs of narrow or binary rows.

Seen on 4f9b8974, where a gateway of 256 MB took 262 to 406 MB. A connection kept the buffer of its longest message, which nobody counted.
And the allocator's waste was ignored while less than half of the limit was in use.
"""
# Slow set: takes long, takes gigabytes.
import struct

from rig import *
from _roles import *

LIMIT = 256


def message(tag, body):
    return tag + struct.pack("!I", len(body) + 4) + body


def query(size):
    return message(b"Q", b"SELECT 1 /*" + b"x" * size + b"*/\0")


def case(count, what, data, copy=None):
    with cluster(gateways=1, gateway_memory=LIMIT) as c:
        gateway, bystander = c.pids("gateway")[0], Session(c.url)
        bystander.must("CREATE USER eve", "CREATE TABLE shared (body text)", "GRANT INSERT ON shared TO eve", "CREATE TABLE own (body text)")
        crowd = log_in_many(c.url, "eve", count)
        if copy:
            for eve in crowd:
                eve.connection.pgconn.exec_(copy)
        for eve in crowd:
            with socket.fromfd(eve.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as wire, contextlib.suppress(OSError):
                wire.settimeout(30)
                wire.sendall(data)
        time.sleep(3)
        inserted, peak = bystander("INSERT INTO own VALUES (%s)", ["x" * 10_000]), peak_megabytes(gateway)
        return f"whether {count} sessions with {what} stay within {LIMIT} MB (they took {peak}), and another role's insert", (peak <= LIMIT, inserted), (True, 1)


TEXT, BINARY_COPY = b"COPY shared FROM STDIN", b"COPY shared FROM STDIN (FORMAT binary)"
PARSE = message(b"P", b"\0SELECT length($1::text)\0\0\0")
BIND = message(b"B", struct.pack("!xxHHI", 0, 1, 60_000) + b"x" * 60_000 + bytes(2))
BINARY_ROWS = message(b"d", b"PGCOPY\n\xff\r\n\0" + bytes(8)) + message(b"d", struct.pack("!HI", 1, 1000) + b"x" * 1000) * 500

expect_all(case(4000, "a query of 60 KB", query(60_000)),
           case(4000, "a parameter of 60 KB", PARSE + BIND + message(b"E", bytes(5))),
           case(6000, "most of a query of 16 KB", query(16_000)[:-5]),
           case(1000, "50,000 narrow rows", message(b"d", b"x\n" * 500) * 100, TEXT),
           case(4000, "four rows of 60 KB", message(b"d", b"x" * 60_000 + b"\n") * 4, TEXT),
           case(1000, "500 binary rows of 1 KB", BINARY_ROWS, BINARY_COPY))
