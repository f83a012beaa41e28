"""S5: `restore --table` gives up with "timed out waiting for a snapshot" if the cluster stands still for some seconds, which a backup and a whole restore outlast.

This describes commit 18dfe32. Its one transaction is not tried again (`restore_table` in crates/operate/extract/src/restore.rs).
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE cards (id int PRIMARY KEY)", "INSERT INTO cards SELECT generate_series(1, 1000)")
    c.do("backup", "--to", folder / "b").check_returncode()
    frozen = c.pids("storage") + c.pids("router")
    assert frozen
    send(signal.SIGSTOP, *frozen)
    try:
        restoring = meanwhile(c.do, "restore", "--from", folder / "b", "--table", "cards")
        time.sleep(25)
    finally:
        send(signal.SIGCONT, *frozen)
    expect(restoring.result(200).returncode, 0, what=f"the end of the restore ({restoring.result().stderr.strip()})")
    expect(Session(c.url)("SELECT count(*) FROM cards_restored"), 1000, what="the restored rows")
