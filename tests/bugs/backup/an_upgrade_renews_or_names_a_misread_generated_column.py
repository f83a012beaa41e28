"""S2: `ledgerline upgrade` neither renews nor names a generated column that 0.4.0 misread, so even new rows get a value that contradicts its expression, and a restored dump silently has another.

Promises: D97, D31. The changelog says what becomes of an index, a check, a routine, a policy and a view, but not of a generated column.
LEDGERLINE_0_4_0 names the binary of 0.4.0, which stores the same wrong value.
Cause: `Outdated::of` (crates/operate/extract/src/outdated.rs) looks only at indexes and checks.
It showed in every run. CONTROL=1 makes the table after the upgrade, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

CREATE = "CREATE TABLE IF NOT EXISTS fees (rate real, usual real, is_standard boolean GENERATED ALWAYS AS (rate IN (1.1, 2.2, usual)) STORED)"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        if not os.environ.get("CONTROL"):
            Session(old.url).must(CREATE)
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        if "fees" not in upgrade.stdout + upgrade.stderr:
            session.must(CREATE, "INSERT INTO fees VALUES (1.1, 5)")
            stored = session("SELECT is_standard FROM fees")
            expect_all(("the value of a new row", stored, session("SELECT rate IN (1.1, 2.2, usual) FROM fees")),
                       ("its value in a restored dump", restored(new.url)[0]("SELECT is_standard FROM fees"), stored))
