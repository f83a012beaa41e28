"""S2: An index, a check or a routine that 0.4.0 stored keeps its wrong reading of `rate IN (1.1, 2.2, usual)` for a `real` until it is created again, so such a unique index admits rows that its text forbids.

Promises: D31 and D143.
Cause: it is read by 0.4.0's rules, since its entries rest on those. Nothing rebuilds it under the new ones.
With CONTROL=1 this release writes the rows too. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE fees (id integer PRIMARY KEY, event integer, rate real, usual real)",
                              "CREATE UNIQUE INDEX ON fees (event) WHERE rate IN (1.1, 2.2, usual)",
                              "INSERT INTO fees SELECT id, id, 1.1, 5 FROM generate_series(1, 2000) id")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        session("INSERT INTO fees VALUES (0, 7, 1.1, 5)")
        expect(session("SELECT count(*) FILTER (WHERE event = 7 AND rate IN (1.1, 2.2, usual)) FROM fees"), 0, 1, what="rows with one unique key")
