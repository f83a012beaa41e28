"""S5: Every sequence that is dropped, a temporary table's serial column too, leaves a row in storage for ever, and every database two. So steady use grows the disk without end.

It is a few dozen bytes each, which no statement can see or delete, and which every backup and repair copies.

Cause: nothing ever deletes the row of a sequence's position (`key` in crates/sql/executor/src/execute/sequence.rs). The keys that a dropped database leaves were only counted.
Fix: delete these keys in the commit that drops their object.
"""
# Slow set: takes long.
from rig import *
import re

with cluster() as c:
    session = Session(c.url)

    def stored_rows():
        return int(re.search(r"\((\d+) rows\)", c.do("verify").stdout)[1])

    session.must("CREATE TEMP TABLE first (id serial)", "DROP TABLE first")
    before = stored_rows()
    for _ in range(100):
        session.must("CREATE TEMP TABLE basket (id serial PRIMARY KEY)", "INSERT INTO basket DEFAULT VALUES", "DROP TABLE basket")
    end = time.monotonic() + 45
    while (left := stored_rows() - before) > 20 and time.monotonic() < end:
        time.sleep(5)
    expect(left <= 20, True, what=f"{left} rows are left of 100 dropped tables, and whether that is few")
