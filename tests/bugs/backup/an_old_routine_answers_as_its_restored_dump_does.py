"""S2: A routine of 0.4.0 with `real_column IN (1.1, 2.2, other_column)`, or another form that 0.4.0 misread, keeps its old answer until it is created again, as by a restored dump.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: it keeps `Rules::OfVersion8`, but is printed as written. See journal/bugs/a-dump-forgets-the-rules-of-old-sql.md.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect, scratch

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE deals (rate real, usual real)", "INSERT INTO deals VALUES (1.1, 5), (3, 5)",
            """CREATE FUNCTION listed() RETURNS bigint LANGUAGE plpgsql
               AS 'BEGIN RETURN (SELECT count(*) FROM deals WHERE rate IN (1.1, 3, usual)); END'""")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, _ = restored(new.url)
        expect(copy("SELECT listed()"), Session(new.url)("SELECT listed()"))
