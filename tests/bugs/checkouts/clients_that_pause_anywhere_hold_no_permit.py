"""S4: a transaction that waits for its client must not count against new ones, wherever it waits.

docs/pauses-and-overload.md: a transaction "does not count once it has waited 100 ms for its client". Its permit was parked only at
the end of a statement that ran, and not after an error in planning, nor while the client did not read its rows.
"""
# Slow set: takes long, judges a time.
from psycopg import pq
from rig import *

LARGE = "SELECT repeat('x', 10000) FROM generate_series(1, 3000) WHERE EXISTS (TABLE events)"
PAUSES = {
    "after a savepoint": "BEGIN; INSERT INTO events VALUES (1); SAVEPOINT s",
    "after an error in planning": "BEGIN; INSERT INTO events VALUES (1); SAVEPOINT s; SELECT missing FROM events",
    "after a rollback to a savepoint": "BEGIN; SAVEPOINT s; INSERT INTO events VALUES (1); ROLLBACK TO s",
    "after a Parse": None,
    "after a change of schema": "BEGIN; CREATE TABLE t{number} (a int)",
    "after SET CONSTRAINTS": "BEGIN; INSERT INTO events VALUES (1); SET CONSTRAINTS ALL IMMEDIATE",
    "in a COPY FROM": "COPY events FROM STDIN",
    "in a COPY TO": f"COPY ({LARGE}) TO STDOUT",
    "in a result": LARGE,
    "in a FETCH": f"BEGIN; DECLARE c CURSOR FOR {LARGE}; FETCH ALL c",
}
CROWD = 8

with cluster(gateways=1, gateway_threads=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE TABLE events (a int)", "INSERT INTO events VALUES (0)")
    counted = {}
    for name, statements in PAUSES.items():
        crowd = [pq.PGconn.connect(running.url.encode()) for _ in range(CROWD)]
        assert all(it.status == pq.ConnStatus.OK for it in crowd)
        for number, client in enumerate(crowd):
            if statements:
                client.send_query(statements.format(number=number).encode())
            else:
                client.exec_(b"BEGIN")
                assert client.prepare(b"p", b"INSERT INTO events VALUES (1)").status == pq.ExecStatus.COMMAND_OK
        time.sleep(4)
        counted[name] = sum(it["metrics"]["gateway_admission_permits"] for it in running.processes("gateway"))
        for client in crowd:
            client.finish()
    print(counted)
    expect_all(*((f"the clients that paused {name} counted", permits >= CROWD // 2, False) for name, permits in counted.items()))
