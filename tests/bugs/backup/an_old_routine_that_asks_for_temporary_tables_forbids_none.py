"""S5: If a routine of 0.4.0 has `SET search_path = pg_temp, public` and a body in quotes, nobody can create the temporary table that it is meant to read: 2BP01.

Promises: D143 and D144. The changelog warns of 2BP01 in general.
Cause: the body looks like a standard one, and the guard of its meaning counts the new temporary table.
0.4.0 does not have it. With CONTROL=1 this release makes the routine. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
import os

import rig
from rig import Cluster, Session, expect, scratch

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE orders (id int)",
            "CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql SET search_path = pg_temp, public AS 'SELECT count(*) FROM orders'",
            "CREATE TEMP TABLE orders (id int)", "DROP TABLE pg_temp.orders")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        expect(Session(new.url)("CREATE TEMP TABLE orders (id int)"), -1)
