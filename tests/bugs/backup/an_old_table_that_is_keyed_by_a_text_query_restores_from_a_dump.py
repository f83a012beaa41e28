"""S5: A sound table of 0.4.0 that is partitioned by a `tsquery` cannot be restored from a dump, and a foreign key to a `tsquery` is left out.

Promise: D97. The changelog says that no *new* table can be so, but not that the old ones' dumps stop loading. scripts/check-rows.sql passes.
Cause: the fixes for equal text queries refuse both with 0A000 from cluster version 9 on, and `pg_dump` still writes them.
Seen 3 of 3 times. 0.4.0 does not have it: with CONTROL=1 it dumps and restores by itself. LEDGERLINE_0_4_0 names its binary.
"""
# Slow set: takes long.
import rig
from _dump import restored
from rig import *

this = os.environ["LEDGERLINE_0_4_0"] if os.environ.get("CONTROL") else rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE hits (query tsquery) PARTITION BY LIST (query)", "CREATE TABLE jazz PARTITION OF hits FOR VALUES IN ('jazz')",
            "INSERT INTO hits VALUES ('jazz')",
            "CREATE TABLE searches (query tsquery PRIMARY KEY)", "CREATE TABLE alerts (query tsquery REFERENCES searches)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, errors = restored(new.url)
        expect_all(("rows", copy("SELECT count(*) FROM hits"), 1), ("an orphan", copy("INSERT INTO alerts VALUES ('rock')"), "23503"),
                   ("errors of the restore", errors, []))
