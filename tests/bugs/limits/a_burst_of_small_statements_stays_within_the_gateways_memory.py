"""S4: thousands of sessions that send small statements all at once take their gateway past --gateway-memory.

Seen on ae2113b7, where a gateway of 256 MB took 262 to 374 MB. A statement began its transaction and waited for a snapshot
before its first checkpoint. So each one held memory for a while, however full the gateway was.
"""
# Slow set: takes long, depends on a race.
import struct

from rig import *
from _roles import *

LIMIT = 256


def query(text):
    return b"Q" + struct.pack("!I", len(text) + 5) + text + b"\0"


def case(count, what, data):
    with cluster(gateways=1, gateway_memory=LIMIT) as c:
        gateway, bystander = c.pids("gateway")[0], Session(c.url)
        bystander.must("CREATE USER eve", "CREATE TABLE shared (body text)", "GRANT ALL ON shared TO eve")
        crowd = log_in_many(c.url, "eve", count)
        for eve in crowd:
            os.write(eve.connection.fileno(), data)
        time.sleep(3)
        answer, peak = bystander("SELECT 1"), peak_megabytes(gateway)
        return f"whether {count} sessions with {what} stay within {LIMIT} MB (they took {peak}), and another role's query", (peak <= LIMIT, answer), (True, 1)


CURSOR = b"DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat(g::text, 300) FROM generate_series(1, 50) g"
CURSORS = b"".join(query(CURSOR % number) for number in range(6))

expect_all(case(5000, "six held cursors", CURSORS),
           case(6000, "four plans to explain", query(b"EXPLAIN SELECT * FROM shared") * 4),
           case(6000, "a statement to prepare", query(b"PREPARE everything AS SELECT * FROM shared")),
           case(6000, "a COPY to begin", query(b"COPY shared FROM STDIN")))
