"""S5: a query that locks rows or calls a volatile function is refused with 0A000 if its transaction writes its table between Bind and Execute.

Seen on 877ea62. PostgreSQL runs it, and it does not see that write. It can neither be run ahead, since its effects must wait for the Execute, nor read past
its transaction's later writes (crates/sql/session/src/session/overtaken.rs). A fix: let it read the transaction's writes as of its Bind.
"""
import struct
from rig import *


def message(kind, body):
    return kind + struct.pack(">i", len(body) + 4) + body


def bind(portal, text):
    return message(b"P", b"\0" + text + b"\0\0\0") + message(b"B", portal + b"\0\0" + bytes(6))


def execute(portal):
    return message(b"E", portal + b"\0" + bytes(4))


def last_answer(url, query):
    """libpq cannot name a portal, so this speaks on its socket."""
    session = Session(url, sslmode="disable")
    session.must("BEGIN")
    with socket.socket(fileno=os.dup(session.connection.fileno())) as wire, wire.makefile("rb") as answers:
        wire.settimeout(60)
        wire.sendall(bind(b"early", query) + bind(b"", b"INSERT INTO t VALUES (2)") + execute(b"") + execute(b"early") + message(b"S", b""))
        while (kind := answers.read(1)) != b"Z":
            fields = answers.read(struct.unpack(">i", answers.read(4))[0] - 4).split(b"\0")
            last = next(it[1:] for it in fields if it.startswith(b"C")) if kind == b"E" else fields[0]
    session.connection.close()
    return last


with server() as s:
    Session(s.url).must("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", "CREATE SEQUENCE numbers")
    expect_all(*((query, last_answer(s.url, query.encode()), b"SELECT 1") for query in ["SELECT id FROM t FOR UPDATE", "SELECT nextval('numbers') FROM t"]))
