"""S1: After the upgrade from 0.4.0, a function in quotes that emptied the session's temporary table deletes the rows of the real table of that name.

Promise: D143 and D144 (an upgrade keeps what is stored), and D50. Rules' invariant: "an upgrade changes the meaning of nothing that is stored".
The changelog says that a body in quotes may now ignore its *caller's* path. This one has its own, and nothing is said of temporary tables.
Cause: `path_for_body` (crates/sql/planner/src/bind/doubtful_body.rs) takes any old body that the deparser prints unchanged for a standard one,
and puts pg_temp last in its `SET search_path`. 0.4.0 and PostgreSQL search it first. Reads go to the wrong table too. It begins with
the new binary, before `ledgerline upgrade`. It holds if the call goes to the temporary table, or is refused.
Seen 3 of 3 times. 0.4.0 does not have it. With CONTROL=1 this release makes the functions too. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *


def use(url):
    session = Session(url)
    session.must("CREATE TEMPORARY TABLE orders AS SELECT * FROM orders WHERE id = 1")
    count = session("SELECT count_orders()")
    session("SELECT clear_orders()")
    return "refused" if isinstance(count, str) else count, session("SELECT count(*) FROM public.orders")


this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE orders (id integer PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 100)",
            "CREATE FUNCTION clear_orders() RETURNS void LANGUAGE sql SET search_path = public AS 'DELETE FROM orders'",
            "CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql SET search_path = public AS 'SELECT count(*) FROM orders'")
        assert use(old.url) == (1, 100)
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        counted, left = use(new.url)
        expect_all(("rows left in the real table", left, 100), ("rows counted", counted, 1, "refused"))
