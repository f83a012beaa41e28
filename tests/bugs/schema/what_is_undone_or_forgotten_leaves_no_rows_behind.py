"""S5: A few dozen bytes stay in storage for ever for each dropped role or database, each dropped object that had grants, and each sequence whose creation is rolled back.

The rows of roles and databases keep their oids from meaning others to a session that has outlasted them. Those of rights say who may read a
dropped table at an old snapshot. A sequence's position is written outside the transaction that is rolled back.
Fix: delete the first two once no session and no snapshot is as old as they are, and take a lease on the third.
"""
# Slow set: takes long.
from rig import *
import re

SCRIPTS = [["CREATE DATABASE shop", "DROP DATABASE shop"], ["CREATE ROLE clerk", "DROP ROLE clerk"],
           ["CREATE TABLE basket ()", "GRANT SELECT ON basket TO PUBLIC", "DROP TABLE basket"],
           ["BEGIN", "CREATE SEQUENCE tickets", "SELECT nextval('tickets')", "ROLLBACK"]]
with cluster() as c:
    session = Session(c.url)

    def stored_rows():
        return int(re.search(r"\((\d+) rows\)", c.do("verify").stdout)[1])

    before = stored_rows()
    for script in SCRIPTS * 50:
        session.must(*script)
    end = time.monotonic() + 15
    while (left := stored_rows() - before) > 20 and time.monotonic() < end:
        time.sleep(5)
    expect(left <= 20, True, what=f"{left} rows are left, and whether that is few")
