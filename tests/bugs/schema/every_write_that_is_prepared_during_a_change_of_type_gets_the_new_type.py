"""S1: A write that is prepared while `ALTER COLUMN … TYPE` is open still keeps the old type for good, and then stores a cut value or deletes the wrong row, in four spellings that the new wait misses.

The column goes from `date` to `timestamp`. '2024-01-01 10:30' is sent after the migration has committed, and is read as a date. The spellings are SQL's `PREPARE`,
a session whose default is SERIALIZABLE, a DELETE whose parameter gets its type from a table that it only reads, and `SELECT … FOR UPDATE`, which locks the wrong row.

Promises: B15, and the changelog ("Under PostgreSQL's READ COMMITTED, a write that is prepared during `ALTER COLUMN … TYPE` waits for it").
Cause (read): `define` calls `await_changes_of_its_tables` only for `FirstUse::Later`, which a PREPARE lacks. That returns early at any other level and unless `changes_rows`,
and `table_locks::await_changes` looks only at `row_uses`, which lacks the tables that are read.
It showed in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the migration commits before the statement is prepared, and the test holds.
"""
from rig import *

TIME = "2024-01-01 10:30:00"
UPDATE, STORED = "UPDATE shows SET starts = $1", "SELECT starts::text FROM shows"
CASES = [
    ("PREPARE", "SELECT", UPDATE, STORED, TIME),
    ("a Parse at SERIALIZABLE", "SET default_transaction_isolation = serializable", UPDATE, STORED, TIME),
    ("a Parse of a DELETE that reads the table", "SELECT", "DELETE FROM tickets WHERE show IN (SELECT id FROM shows WHERE starts = $1)", "SELECT count(*) FROM tickets", 1),
    ("a Parse of FOR UPDATE", "SELECT", "SELECT id FROM shows WHERE starts = $1 FOR UPDATE", None, 0),
]

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    cases = []
    for what, setting, text, probe, wanted in CASES:
        migration, client = Session(running.urls[0]), Session(running.urls[1])
        wire = client.connection.pgconn
        migration.must("DROP TABLE IF EXISTS shows, tickets; CREATE TABLE shows (id int PRIMARY KEY, starts date); CREATE TABLE tickets (show int PRIMARY KEY)",
                       "INSERT INTO shows VALUES (1, '2024-01-01'); INSERT INTO tickets VALUES (1)", "BEGIN", "ALTER TABLE shows ALTER starts TYPE timestamp")
        client.must(setting)
        if os.environ.get("CONTROL"):
            migration.must("COMMIT")
        if what == "PREPARE":
            wire.send_query(f"PREPARE s AS {text}".encode())
        else:
            wire.send_prepare(b"s", text.encode())
        wire.flush()
        time.sleep(0.7)
        migration.must("COMMIT")
        assert [it.status for it in iter(wire.get_result, None)] == [1], wire.error_message
        answer = wire.exec_prepared(b"s", [TIME.encode()])
        # An error does no damage.
        if answer.status in (1, 2):
            cases.append((f"after {what}", migration(probe) if probe else answer.ntuples, wanted))
    expect_all(*cases)
