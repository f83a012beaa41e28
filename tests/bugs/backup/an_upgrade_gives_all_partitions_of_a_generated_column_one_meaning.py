"""S5: `upgrade` still leaves a partitioned table half renewed, so that equal rows get different generated values in different partitions, if one partition cannot be computed again.

In `checked`, a partition's own CHECK rejects the new value. In `moved`, a partition's owner has no USAGE on its schema. The parent is renewed and that partition is not.
In `unexplained`, one partition has a value from before a function was replaced. `upgrade` says that the parent "keeps its values", and then changes those of its other partition.
Each further `upgrade` does the same to the partitions that were added since. It ends with 0, and does name the tables that keep the old meaning.

Promises: D97, D31. LEDGERLINE_0_4_0 names the binary of 0.4.0.

Cause (read): `renew` in extract/src/outdated/stored_values.rs now judges the parent by its partitions' rows, but still judges and alters each partition by itself, after the parent.

It showed in every run. Control: with CONTROL=1 the three obstacles are left out, and the test holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import rig
from rig import *

this, TABLES = rig.BINARY, ("checked", "moved", "unexplained")
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster", journals=1) as old:
        session = Session(old.url)
        session.must("CREATE USER shop; CREATE SCHEMA archive; CREATE FUNCTION net(real) RETURNS real LANGUAGE sql IMMUTABLE AS 'SELECT $1'")
        for name in TABLES:
            session.must(f"""CREATE TABLE {name} (id int, rate real, usual real, is_standard boolean GENERATED ALWAYS AS (net(rate) IN (1.1, 2.2, usual)) STORED) PARTITION BY LIST (id);
                             CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES IN (1); INSERT INTO {name} VALUES (1, 1.1, 5)""")
        if not os.environ.get("CONTROL"):
            session.must("ALTER TABLE checked_1 ADD CHECK (NOT is_standard)", "ALTER TABLE moved_1 OWNER TO shop; ALTER TABLE moved_1 SET SCHEMA archive",
                         "CREATE TABLE unexplained_3 PARTITION OF unexplained FOR VALUES IN (3); INSERT INTO unexplained VALUES (3, 7, 7)",
                         "CREATE OR REPLACE FUNCTION net(real) RETURNS real LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN $1 = 7 THEN 8 ELSE $1 END::real'")
    rig.BINARY = this
    with Cluster(folder / "cluster", journals=1) as new:
        assert new.healthy()
        upgrade, session, cases = new.do("upgrade"), Session(new.url), []
        print(upgrade.stdout, upgrade.stderr)
        upgrade.check_returncode()
        for name in TABLES:
            session.must(f"CREATE TABLE {name}_2 PARTITION OF {name} FOR VALUES IN (2)", f"INSERT INTO {name} VALUES (2, 1.1, 5)")
            values = session.rows(f"SELECT is_standard FROM {name} ORDER BY id")
            cases.append((f"in {name}, the value of an equal row in a new partition", values[1], values[0]))
        expect_all(*cases)
