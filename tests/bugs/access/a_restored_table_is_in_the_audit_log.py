"""S5: The audit log has no line for the table that `restore --table` creates.

Promises: D181, D325. docs/audit.md says to set LEDGERLINE_LOG for `run` or `up`, and to collect the gateways' lines.
Cause: `own_session::open` (crates/operate/extract) runs the session in the command's own process, which logs only if the operator's
shell has that variable too, and then to the terminal. By reading, the checks and indexes that `upgrade` renews go the same way.
It showed in every run, and on 0.4.0. CONTROL=1 makes the copy by SQL, and holds.
"""
import os
import time

from rig import Session, cluster, expect

os.environ["LEDGERLINE_LOG"] = "warn,audit=info"
with cluster() as running:
    del os.environ["LEDGERLINE_LOG"]
    session, archive, said = Session(running.url), running.folder.parent / "archive", ""
    session.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    running.do("backup", "--to", archive).check_returncode()
    if os.environ.get("CONTROL"):
        session.must("CREATE TABLE orders_restored AS TABLE orders")
    else:
        said = running.do("restore", "--from", archive, "--table", "orders").stderr
    assert session("SELECT count(*) FROM orders_restored") == 1
    time.sleep(1)
    lines = (running.log.read_text() + said).splitlines()
    expect(any("committing a change" in line and "orders_restored" in line for line in lines), True, what="whether the new table is logged")
