"""S2: A partition or a LIKE copy that is made after the upgrade gets 0.4.0's wrong reading of `rate IN (1.1, 2.2, usual)`, so its new unique index admits duplicates.

Promises: D31 and D285. A variant of an_old_index_with_a_list_of_reals_does_what_it_says.py, but no old entry rests on that reading here. 0.4.0 admits them too.
Cause: the copy of the index keeps its original's `Resolution::rules`.
Seen in 2 of 2 runs. With CONTROL=1 this release makes the first table too. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE fees (event integer, rate real, usual real) PARTITION BY LIST (event)",
                              "CREATE UNIQUE INDEX ON fees (event) WHERE rate IN (1.1, 2.2, usual)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        session.must("CREATE TABLE part PARTITION OF fees DEFAULT", "CREATE TABLE alike (LIKE fees INCLUDING ALL)")
        expect_all(*[(table, session(f"INSERT INTO {table} VALUES (7, 1.1, 5), (7, 1.1, 5)"), "23505") for table in ("part", "alike")])
