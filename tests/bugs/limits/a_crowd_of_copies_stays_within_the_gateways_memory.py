"""S4: a thousand sessions that each send whole rows to a COPY are refused, but so late that their gateway passes --gateway-memory by a few percent.

Seen on 95d1de0c, where a gateway of 256 MB took 259 to 272 MB. The decoder now asks for memory before it keeps each piece of data.
That bounds unfinished rows, but this case still took 260 to 273 MB. Its cause is not known. The next place to look is what each connection
reads before its statement can ask, and after the statement has been refused.
"""
# Slow set: takes long, takes gigabytes.
import struct

from rig import *
from _roles import *

LIMIT = 256


def message(data):
    return b"d" + struct.pack("!I", len(data) + 4) + data


def case(count, what, data):
    with cluster(gateways=1, gateway_memory=LIMIT) as c:
        gateway = c.pids("gateway")[0]
        Session(c.url).must("CREATE USER eve", "CREATE TABLE shared (body text)", "GRANT INSERT ON shared TO eve")
        crowd = log_in_many(c.url, "eve", count)
        for eve in crowd:
            # A temporary table needs no grant, but a thousand of them would fill this gateway by themselves.
            if count < 100:
                eve.must("CREATE TEMP TABLE shared (body text)")
            started = eve.connection.pgconn.exec_(b"COPY shared FROM STDIN")
            assert started.status == psycopg.pq.ExecStatus.COPY_IN, started.error_message
        for eve in crowd:
            with socket.fromfd(eve.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as wire, contextlib.suppress(OSError):
                wire.settimeout(30)
                wire.sendall(data)
        time.sleep(3)
        peak = peak_megabytes(gateway)
        return f"whether {count} sessions with {what} stay within {LIMIT} MB (they took {peak})", peak <= LIMIT, True


expect_all(case(1000, "500 whole rows of 1 KB", message(b"x" * 999 + b"\n") * 500))
