"""S5: `ledgerline upgrade` does not name a materialized view that has its misread rows by way of a view. The operator refreshes those that it names, as upgrade.md says, and this one keeps its wrong rows.

Promise: upgrade.md. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `misread_parts` compares each object with the old form of the views below it.
Seen in every run. No regression. CONTROL=1 makes the views after the upgrade, and holds.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect_all, scratch

SCHEMA = ["CREATE TABLE deals (rate real, usual real)", "INSERT INTO deals VALUES (1.1, 5)",
          "CREATE VIEW listed AS SELECT * FROM deals WHERE rate IN (1.1, 3, usual)", "CREATE MATERIALIZED VIEW kept AS TABLE listed"]
IS_CONTROL, this = os.environ.get("CONTROL"), rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(*([] if IS_CONTROL else SCHEMA))
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        upgrade.check_returncode()
        print(upgrade.stdout)
        for statement in SCHEMA if IS_CONTROL else []:
            session(statement)
        if "kept" in upgrade.stdout:
            session.must("REFRESH MATERIALIZED VIEW kept")
        expect_all(("the rows of the materialized view", session("SELECT count(*) FROM kept"), 1))
