"""S3: A right on a column that 0.4.0 wrongly left to a table's former owner outlives the upgrade, until you revoke it as the changelog says.

Promises: D50, D82. Cause: it is stored exactly as a right that the new owner gave, so nothing can tell them apart.
With CONTROL=1 this release changes the owner. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect, scratch

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE ROLE ann", "CREATE ROLE bob", "CREATE TABLE cards (number text)", "INSERT INTO cards VALUES ('4111')",
            "ALTER TABLE cards OWNER TO ann", "SET ROLE ann", "GRANT SELECT (number) ON cards TO ann", "RESET ROLE", "ALTER TABLE cards OWNER TO bob")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        expect(Session(new.url)("SET ROLE ann; SELECT number FROM cards"), "42501", what="the former owner's read")
