"""S5: `idle_session_timeout` ends a replication connection that holds the exported snapshot of its new slot, so the consumer's first copy cannot be taken.

A consumer leaves that connection silent while other connections copy the tables at the snapshot. Each that begins after the timeout gets 22023, and the
stream cannot be started on it. In PostgreSQL the connection is in a transaction then, and the setting leaves it alone.

Promises: D361 (consumers work), D126 (a snapshot can be imported while its exporter is open), D628.

Cause (read): `Session::idle_timeout` in crates/sql/session/src/session/termination.rs goes by the status alone, which stays `Idle` while
`exported_snapshot` is held (replication.rs).

Suggested fix: take a session with `exported_snapshot` for one that is in a transaction.

It showed in 3 runs of 3. 0.4.1 refuses the setting.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the role has no such timeout.
"""
from rig import *
from psycopg import pq

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE USER feeder REPLICATION", *["ALTER ROLE feeder SET idle_session_timeout = '1s'"] * (not os.environ.get("CONTROL")))
    exporter = pq.PGconn.connect(f"{running.url}?replication=database&user=feeder".encode())
    slot = exporter.exec_(b"CREATE_REPLICATION_SLOT feed LOGICAL pgoutput EXPORT_SNAPSHOT")
    assert slot.status == pq.ExecStatus.TUPLES_OK, slot.error_message
    time.sleep(3)
    copier = Session(running.url, user="feeder")
    imported = copier(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{slot.get_value(0, 2).decode()}'; SELECT 1")
    expect_all(("a query at the snapshot", imported, 1), ("the exporter's next error", exporter.exec_(b"IDENTIFY_SYSTEM").error_message, b""))
