"""S1: a table that is replaced by one of the same definition while the import follows is cut over with its old rows.

"Build a new table, drop the old one, rename" takes the table out of the publication, so none of its rows or later changes
arrive. `obstacle_to_cut_over` in crates/operate/import/src/steps.rs compares only names and the text of pg_dump
(`schema::outline` has a file number for partitions alone), so it sees no change. `--cut-over` says "The target has all that
the source committed" and ends with 0. The source is then read-only and the target takes writes. Only afterwards does the
other process say that the sides differ, and with --no-compare nothing does.

A fix: put each table's oid, file number and column numbers into the outline (a TRUNCATE in the stream explains a new file),
and check that the publication still has every table, before the switch.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE prices (id int PRIMARY KEY, cents int)", "INSERT INTO prices VALUES (1, 100), (2, 200)")
    with Import(p.url, c.url) as moving:
        source.must("""BEGIN; CREATE TABLE fresh (id int NOT NULL, cents int); INSERT INTO fresh VALUES (1, 111), (3, 333);
                       DROP TABLE prices; ALTER TABLE fresh RENAME TO prices; ALTER TABLE prices ADD PRIMARY KEY (id); COMMIT""",
                    "INSERT INTO prices VALUES (4, 444)")
        if moving.cut_over():
            expect(Session(c.url).rows("TABLE prices ORDER BY id"), [(1, 111), (3, 333), (4, 444)], what="prices after the cut-over")
