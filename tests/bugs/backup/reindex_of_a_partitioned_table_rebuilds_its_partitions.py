"""S5: `REINDEX TABLE` of a partitioned table reports success and rebuilds no partition's index.

So a partition's index from release 0.3, which "serves no query until REINDEX", goes on failing writers with 55000 and the hint to run REINDEX.

Promises: D133, D74, D50.
Cause: `Editor::reindex` in crates/sql/ddl/src/reindex.rs takes only the named table, and not its family.
Seen 3 of 3. Control: with CONTROL=1 the partition itself is named.
"""
# Expected to fail until its bug is fixed.
from _in_tokyo import *

with restored() as c:
    a = Session(c.url)
    a.must("CREATE TABLE all_closings (id int NOT NULL, at timestamptz) PARTITION BY RANGE (id)", "ALTER TABLE all_closings ATTACH PARTITION closings DEFAULT")
    write = "INSERT INTO all_closings VALUES (3, '2030-01-01 12:00+00')"
    assert a(write) == "55000", a.complaint
    if a(f"REINDEX TABLE {'closings' if os.environ.get('CONTROL') else 'all_closings'}") != "0A000":
        expect(a(write), 1, what="a write after the REINDEX")
