"""S2: After a promotion, pg_xact_status says "aborted" for a transaction of the old primary whose rows are there. A client in doubt would then repeat it.

Seen on 069d2e43, and after a plain restore too. Every cluster numbers its transactions by its own epochs, from 0, and outcomes are not copied.
"""
from _standby import pair
from rig import Session, expect_all

with pair() as p:
    old = Session(p.primary.url)
    old.must("CREATE TABLE orders (id int PRIMARY KEY)")
    before = old("INSERT INTO orders VALUES (1) RETURNING txid_current()")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    p.primary.do("demote", "--to", p.archive).check_returncode()
    p.promote().check_returncode()
    new = Session(p.standby.url)
    after = new("INSERT INTO orders VALUES (2) RETURNING txid_current()")
    undone = new("BEGIN; SELECT txid_current()")
    new.must("ROLLBACK")
    expect_all(("orders", new("SELECT count(*) FROM orders"), 2),
               ("the old primary's commit, asked of the new", new(f"SELECT txid_status({before})"), None, "committed"),
               ("the same, asked of the old", old(f"SELECT txid_status({before})"), "committed"),
               ("the new primary's commit, asked of the old", old(f"SELECT txid_status({after})"), None),
               ("the same, asked of the new", new(f"SELECT txid_status({after})"), "committed"),
               ("the new primary's rollback", new(f"SELECT txid_status({undone})"), "aborted", "in progress"))
