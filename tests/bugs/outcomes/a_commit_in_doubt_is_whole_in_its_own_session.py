"""S5: after 40003 the session goes on as if its transaction had rolled back, although pg_xact_status says "committed": its LISTEN, temporary table and SET are gone.

So the transaction is half applied (promise 5), and a client that has settled its doubt as docs/promises.md says misses notifications without being told.
Cause: `Session::commit` (crates/sql/session/src/session/control.rs) calls `rollback` after any failure, `OutcomeUnknown` too, which puts `open.before` back.
Fix: if the transaction has changed the session's own state, make 40003 fatal to the connection, since neither state is known to be right.
"""
# Slow set: takes long.
from rig import *

for attempt in range(3):
    with cluster() as c:
        a, b, heard = Session(c.urls[0]), Session(c.urls[1]), []
        a.connection.add_notify_handler(lambda notification: heard.append(notification.payload))
        a.must("CREATE TABLE workers (name text)", "BEGIN", "INSERT INTO workers VALUES ('a')", "LISTEN jobs", "SET work_mem = '77MB'", "CREATE TEMP TABLE taken (job int)")
        id, journals, sequencer = a("SELECT txid_current()"), c.pids("journal"), c.pids("sequencer")
        # The commit makes attempts until a journal is back. Its entry then waits for the sequencer for too long.
        send(signal.SIGSTOP, *journals)
        told = a.waiting("COMMIT", 1)
        send(signal.SIGSTOP, *sequencer)
        time.sleep(0.05)
        send(signal.SIGCONT, *journals)
        time.sleep(10)
        send(signal.SIGCONT, *sequencer)
        told = told.result(60)
        c.healthy()
        time.sleep(1)
        if b(f"SELECT txid_status({id})") != "committed":
            continue
        b.must("NOTIFY jobs, 'new'")
        time.sleep(1)
        if a("SELECT 1") == 1:
            expect_all((f"notifications heard, after {told}", heard, ["new"]), ("the temporary table", a("SELECT count(*) FROM taken"), 0),
                       ("the setting", a("SHOW work_mem"), "77MB"))
        break
else:
    raise RuntimeError("the transaction never committed")
