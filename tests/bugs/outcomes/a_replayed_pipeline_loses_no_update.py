"""S2: a pipeline that reads a value by a NOTICE or by COPY TO, and writes it back, overwrites a rival's update (promise 2).

Cause: after a conflict, `Session::replay` (crates/sql/session/src/session/run.rs) runs the earlier statements again at a new snapshot, and goes on
if their digests are the same. `Sink::digest` covers only rows. Notices and COPY data are not compared, and those of the second run are taken back, so the client learns nothing.
Fix: keep no history past a statement that has sent a notice or COPY data, or digest those too.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    told = []
    a.connection.add_notice_handler(lambda notice: told.append(notice.message_primary))
    a.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)", """
        CREATE FUNCTION tell() RETURNS void LANGUAGE plpgsql AS
        $$ BEGIN RAISE NOTICE '%', (SELECT balance FROM wallets WHERE id = 1); END $$""")
    try:
        with a.connection.pipeline():
            a.connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            a.connection.execute("SELECT tell()").fetchall()
            b.must("UPDATE wallets SET balance = balance + 50 WHERE id = 1")
            a.connection.execute("UPDATE wallets SET balance = %s WHERE id = 1", [int(told[0]) + 1])
            a.connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        pass
    expect(b("SELECT balance FROM wallets"), 150, 151, what=f"the balance, after the notices {told}")
