"""S1: an import that is resumed on a target restored from a backup skips the changes since that backup, and cuts over without them.

The importer keeps its place in the target, so the same command seems to resume there. But the source's slot has been confirmed further, and PostgreSQL then silently
starts from the slot's position. `follow` in crates/operate/import/src/steps.rs asks only whether the slot exists and is not lost. `--cut-over` reports
success and the target takes writes. The difference is told only afterwards.

A fix: refuse to follow if the slot's confirmed_flush_lsn is beyond the saved position.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, scratch() as folder:
    source = Session(p.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    with cluster() as lost, Import(p.url, lost.url):
        lost.do("backup", "--to", folder / "backup").check_returncode()
        source.must("INSERT INTO orders VALUES (2)")
        end, deadline = source("SELECT pg_current_wal_lsn()::text"), time.time() + 30
        while not source(f"SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots") and time.time() < deadline:
            time.sleep(0.1)
    source.must("INSERT INTO orders VALUES (3)")
    ledgerline("restore", "--dir", folder / "new", "--from", folder / "backup", "--journals=1", "--subscribers=3").check_returncode()
    with Cluster(folder / "new", gateways=None, journals=None, subscribers=None, checkers=None) as c, Import(p.url, c.url) as moving:
        if moving.is_running() and moving.cut_over():
            expect(Session(c.url).rows("TABLE orders ORDER BY id"), [(1,), (2,), (3,)], what="orders after the cut-over")
