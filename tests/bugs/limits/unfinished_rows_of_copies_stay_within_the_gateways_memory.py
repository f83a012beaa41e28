"""S4: a role with no grant takes a gateway far past --gateway-memory, by sending an unfinished row to a COPY on each of a few connections. Each holds up to 64 MiB, and none is refused.

Seen on 95d1de0c, and on 95cb781 too. A COPY asked for memory only once a row was whole, while its decoder kept all that had arrived.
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


expect_all(case(10, "an unfinished row of 60 MB", message(b"x" * 1000) * 60_000),
           case(1000, "an unfinished row of 500 KB", message(b"x" * 1000) * 500))
