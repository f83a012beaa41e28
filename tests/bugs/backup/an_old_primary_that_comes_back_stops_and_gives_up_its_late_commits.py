"""S1: After `promote --primary-is-down`, the commits that had not reached the backup can be found only by comparing two clusters by hand, and drivers take the old primary for one that writes.

Promises: D156 and D356.
"""
# Slow set: takes long.
import duckdb
from _standby import pair
from rig import *


def lets_writers_in(url):
    with contextlib.suppress(psycopg.OperationalError):
        return bool(Session(url, target_session_attrs="read-write"))
    return False


with pair() as p:
    old = Session(p.primary.url)
    old.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int, note text); CREATE TABLE carts (id int); CREATE TABLE calm (n int)",
             "INSERT INTO wallets SELECT n, 0, md5(n::text) FROM generate_series(1, 20000) n; INSERT INTO carts VALUES (1); INSERT INTO calm VALUES (1)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    old.must("UPDATE wallets SET cents = cents + 5 WHERE id = 1", "UPDATE wallets SET cents = cents + 5 WHERE id = 2", "DELETE FROM wallets WHERE id = 3")
    p.await_standby()
    p.kill("backup")
    old.must("UPDATE wallets SET cents = cents + 7 WHERE id = 2", "DELETE FROM wallets WHERE id = 4", "INSERT INTO wallets VALUES (0, 1), (30000, 2)",
             "TRUNCATE carts; INSERT INTO carts VALUES (2)", "CREATE TABLE late AS SELECT 9 AS n")
    before = old("SHOW transaction_read_only"), lets_writers_in(p.primary.url)
    p.primary.__exit__()
    p.promote("--primary-is-down").check_returncode()
    p.primary.__enter__()
    time.sleep(3)
    old, out = Session(p.primary.url), p.folder / "late"
    p.primary.do("export", "--to", out, "--missing-from", p.archive).check_returncode()
    wanted = {"wallets": [(0, 1), (2, 12), (30000, 2)], "wallets.replaced": [(2, 5), (4, 0)], "carts": [(2,)], "carts.replaced": [(1,)],
              "late": [(9,)], "calm": [], "calm.replaced": []}
    expect_all(("read-only, and open to writers, before", before, ("off", True)),
               ("the same afterwards", (old("SHOW transaction_read_only"), lets_writers_in(p.primary.url)), ("on", False)),
               ("an insert at the old primary", old("INSERT INTO calm VALUES (2)"), "25006"),
               ("whether the new primary is open to writers", lets_writers_in(p.standby.url), True),
               ("comparing the backup with another cluster", p.standby.do("export", "--to", p.folder / "other", "--missing-from", p.archive).returncode, 1),
               *[(folder, sorted(row[:2] for row in duckdb.sql(f"FROM '{out}/public/{folder}/*.parquet'").fetchall()), rows) for folder, rows in wanted.items()])
