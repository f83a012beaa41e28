"""S5: After the upgrade from 0.4.0, an upsert that repeats its partial index's condition word for word fails with 42P10, if that is `rate IN (1.1, 2.2, usual)` on a `real`.

Promises: D143 and D50. The same statement works on 0.4.0, so this is a regression. With constants that a `real` holds exactly, such as 1.5, it works.
Cause: the index's condition is bound by `Rules::OfVersion8`, and the upsert's by the newest (crates/sql/planner/src/bind/operator.rs). The two no longer match.
Seen in 2 of 2 runs. With CONTROL=1 this release makes the index too. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

UPSERT = "INSERT INTO fees VALUES (7, 5, 5, 1) ON CONFLICT (event) WHERE rate IN (1.1, 2.2, usual) DO UPDATE SET n = fees.n + 1 RETURNING n"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE fees (event integer, rate real, usual real, n integer)",
                              "CREATE UNIQUE INDEX ON fees (event) WHERE rate IN (1.1, 2.2, usual)", UPSERT, UPSERT)
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        expect(Session(new.url)(UPSERT), 3, what="the third upsert")
