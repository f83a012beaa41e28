"""S5: With Go's lib/pq, a COPY FROM STDIN of over 5 to 10 s fails with "driver: bad connection" if its role has been busy just before. No fault or REVOKE is needed.

The gateway gives the role's idle pass back, and first sends a ParameterStatus to each of its open transactions, also in the middle of a COPY.
lib/pq takes only a notice, an error or the end there, and drops the connection, so the load is rolled back. A job that looks up
a few hundred rows and then copies fails each time. PostgreSQL 14 and later send that message only just before ReadyForQuery.
The real lib/pq 1.12.3 was seen to fail so (`resploop` in its copy.go), and to succeed after only ten lookups. This script reads the messages itself, by the same rule.

Promises: B15, docs/sql/clients.md ("Any PostgreSQL driver connects"), and docs/sql/roles.md ("Drivers ignore the message").

Cause (read, and the message was seen): `Machine::outdate_images` in crates/sql/gateway/src/worker.rs nudges every busy session of the role,
and `Wire::try_to_nudge` in nudge.rs does not look at what the session is doing.

Suggested fix: during a COPY, send a notice of the level DEBUG instead, or leave out the sessions that will ask about their rights anyway.

It showed in 3 runs of 3. 0.4.1 has no passes, and holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the job looks up only ten rows.
"""
# Slow set: takes long.
import select
import struct

from rig import *
from _pipelines import Wire, message

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE USER job", "CREATE TABLE prices (id int PRIMARY KEY)", "GRANT ALL ON prices TO job")
    job = Wire(running.url.replace("//ledgerline@", "//job@").replace("//postgres@", "//job@"))

    def ask(text):
        job.socket.sendall(message(b"Q", text.encode() + b"\0"))
        return job.answers()

    def next_tag():
        tag, length = struct.unpack("!ci", job.input.read(5))
        job.input.read(length - 4)
        return tag

    assert ask("BEGIN") == ["BEGIN"]
    for number in range(10 if os.environ.get("CONTROL") else 300):
        assert ask(f"SELECT FROM prices WHERE id = {number}") == ["SELECT 0"]
        time.sleep(0.001)
    job.socket.sendall(message(b"Q", b"COPY prices FROM STDIN\0"))
    while (tag := next_tag()) != b"G":
        assert tag in b"SN", tag
    for number in range(170):
        job.socket.sendall(message(b"d", f"{number}\n".encode()))
        if select.select([job.socket], [], [], 0.1)[0] and (tag := next_tag()) != b"N":
            assert tag != b"E", "the COPY has failed"
            raise Bug(f"after {number} rows, the COPY was sent a message of the type {tag.decode()}")
    job.socket.sendall(message(b"c"))
    assert job.answers() == ["COPY 170"]
