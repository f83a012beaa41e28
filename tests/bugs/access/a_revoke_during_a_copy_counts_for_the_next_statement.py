"""S3: a statement that arrived together with the end of a COPY's data could use a right whose REVOKE had been acknowledged at another gateway.

Observed at fe4cc4d, in one attempt of ten with no fault. A session asked for the present only after it had waited for a statement, and not after it had waited for data.
"""
# Slow set: depends on a race.
import select
import struct

from rig import *
from _roles import *


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


def read_until(wire, mark, count):
    received = b""
    while received.count(mark) < count:
        assert select.select([wire], [], [], 60)[0] and (more := wire.recv(65536)), received
        received += more
    return received


with cluster() as c:
    admin = Session(c.urls[0])
    admin.must("CREATE TABLE secrets (id int PRIMARY KEY)", "INSERT INTO secrets VALUES (1)", "CREATE USER guest",
               "CREATE TABLE notes (n int)", "GRANT ALL ON notes TO guest")
    guest, gateway = log_in(c.urls[1], "guest"), next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[1])
    wire, answered = socket.socket(fileno=os.dup(guest.connection.pgconn.socket)), 0
    for _ in range(100):
        admin.must("GRANT SELECT ON secrets TO guest")
        guest.must("BEGIN", "SELECT id FROM secrets WHERE id = 1")
        wire.send(message(b"Q", b"COPY notes FROM STDIN\0"))
        read_until(wire, b"G\0\0\0", 1)
        send(signal.SIGSTOP, gateway)
        admin.must("REVOKE SELECT ON secrets FROM guest")
        wire.send(message(b"c") + message(b"Q", b"SELECT id FROM secrets WHERE id = 1\0"))
        time.sleep(0.02)
        send(signal.SIGCONT, gateway)
        answered += b"SELECT 1\0" in read_until(wire, b"Z\0\0\0\5", 2)
        guest("ROLLBACK")
    expect(answered, 0, what="of 100 reads that were sent after the REVOKE was acknowledged, those that were answered")
