"""S4: once `upgrade` has rebuilt a unique index, upserts that worked on 0.4.0 fail with 42P10, in old routines and on partitioned tables. By then there is no way back.

Promises: D50 and D144. No fault. 0.4.0 does not have the bug. LEDGERLINE_0_4_0 names its binary.
Cause, by reading: the index takes the new rules (2c3ec874), but routines and a partitioned table's own index keep the old, so that
ON CONFLICT no longer finds the same expression. Since 898658e9 that goes for any pattern that ignores case, even on ASCII.
Before `upgrade`, the reverse fails: a plain upsert at a new gateway. The cases with a list of reals hold.
Seen 3 of 3 on 2944c5fe. It holds with CONTROL=1, where this build makes the cluster.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect_all, scratch

SLUG, FEE = "(e, regexp_replace(name, '[^a-z]', '', 'gi'))", "(e) WHERE rate IN (1.1, 2.2, usual)"
COLUMNS = "(e int, name text, rate real, usual real)"
UPSERT = "INSERT INTO {} VALUES (1, 'Ann', 5, 5) ON CONFLICT {} DO UPDATE SET name = 'Ann' RETURNING e".format
STATEMENTS = ["SELECT put_tags()", "SELECT put_fees()", UPSERT("parted_tags", SLUG), UPSERT("parted_fees", FEE)]
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as c:
        s = Session(c.url)
        for table, key in ("tags", SLUG), ("fees", FEE):
            s.must(f"CREATE TABLE {table} {COLUMNS}", f"CREATE UNIQUE INDEX ON {table} {key}",
                   f"CREATE FUNCTION put_{table}() RETURNS int LANGUAGE sql AS $${UPSERT(table, key)}$$",
                   f"CREATE TABLE parted_{table} {COLUMNS} PARTITION BY LIST (e)", f"CREATE TABLE all_{table} PARTITION OF parted_{table} DEFAULT",
                   f"CREATE UNIQUE INDEX ON parted_{table} {key}")
        assert [s(it) for it in [*STATEMENTS, UPSERT("tags", SLUG)]] == [1] * 5
    rig.BINARY = this
    with Cluster(folder / "cluster") as c:
        assert c.healthy()
        s = Session(c.url)
        early = s(UPSERT("tags", SLUG))
        c.do("upgrade").check_returncode()
        expect_all(*[(it, s(it), 1) for it in STATEMENTS], ("a client's upsert between the restart and `upgrade`", early, 1))
