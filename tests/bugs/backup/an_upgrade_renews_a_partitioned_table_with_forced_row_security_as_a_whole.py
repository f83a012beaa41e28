"""S5: `upgrade` leaves a partitioned table with FORCE ROW LEVEL SECURITY half renewed: its partition's generated column is computed again, and the parent keeps 0.4.0's meaning.

It says that the table "keeps its values", and changes them. A partition that is added later stores another value for the same row than the old partition does.

Promises: D97, D31. LEDGERLINE_0_4_0 names the binary of 0.4.0.

Cause (read): `renew` in crates/operate/extract/src/outdated/stored_values.rs holds every partitioned table in doubt, and takes any error of `comparison` for differing values.
`SET row_security = off` makes the owner's query fail. Each partition is then judged by itself.

Control: with CONTROL=1 row security is not forced, and the test holds.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster", journals=1) as old:
        Session(old.url).must("""CREATE USER shop; CREATE TABLE fees (id int, rate real, usual real, is_standard boolean GENERATED ALWAYS AS (rate IN (1.1, 2.2, usual)) STORED) PARTITION BY LIST (id);
                                 CREATE TABLE fees_1 PARTITION OF fees FOR VALUES IN (1); ALTER TABLE fees OWNER TO shop; ALTER TABLE fees_1 OWNER TO shop""",
                              "INSERT INTO fees VALUES (1, 1.1, 5)", "ALTER TABLE fees ENABLE ROW LEVEL SECURITY",
                              *["ALTER TABLE fees FORCE ROW LEVEL SECURITY"] * (not os.environ.get("CONTROL")))
    rig.BINARY = this
    with Cluster(folder / "cluster", journals=1) as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        print(upgrade.stdout, upgrade.stderr)
        upgrade.check_returncode()
        session.must("CREATE TABLE fees_2 PARTITION OF fees FOR VALUES IN (2)", "INSERT INTO fees VALUES (2, 1.1, 5)")
        values = session.rows("SELECT is_standard FROM fees ORDER BY id")
        expect(values[1], values[0], what="the value of an equal row in a new partition")
