"""S2: `upgrade` must rebuild every index that 0.4.0 misread, in partitions and other databases too, and must not report success while one has duplicates.

Promises: D31, D143 and D144. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

COLUMNS, RULE = "(event integer, rate real, usual real)", "(event) WHERE rate IN (1.1, 2.2, usual)"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(f"CREATE TABLE doubled {COLUMNS}", f'CREATE UNIQUE INDEX "One fee" ON doubled {RULE}',
                              "INSERT INTO doubled VALUES (7, 1.1, 5), (7, 1.1, 6)", "CREATE INDEX sound ON doubled ((event + 1))", "CREATE DATABASE other")
        Session(old.url, dbname="other").must(f"CREATE TABLE fees {COLUMNS} PARTITION BY LIST (event)", "CREATE TABLE part PARTITION OF fees DEFAULT",
                                              f"CREATE UNIQUE INDEX ON fees {RULE}", "INSERT INTO fees VALUES (7, 1.1, 5)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        first = new.do("upgrade")
        session, other = Session(new.url), Session(new.url, dbname="other")
        expect_all(("whether it fails, and names the index and the key", [first.returncode != 0, '"One fee"' in first.stderr, "(7)" in first.stderr], [True] * 3),
                   ("whether it rebuilds a sound index", "sound" in first.stdout, False),
                   ("a duplicate in the other database", other("INSERT INTO fees VALUES (7, 1.1, 5)"), "23505"))
        session.must("DELETE FROM doubled WHERE usual = 6")
        new.do("upgrade").check_returncode()
        expect_all(("a duplicate after the second run", session("INSERT INTO doubled VALUES (7, 1.1, 6)"), "23505"),
                   ("whether a third run rebuilds anything", "Rebuilding" in new.do("upgrade").stdout, False))
