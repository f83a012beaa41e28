"""S1: A routine of 0.4.0 with a path of its own deletes from the real table in place of a temporary one, also as a definer's, or if it was called before.

Promise: D143 and D144. Cause: see journal/bugs/an-old-routine-passed-over-its-temporary-table.md. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        define = "CREATE FUNCTION {} LANGUAGE sql SET search_path = public AS '{}'".format
        Session(old.url).must(
            "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id", "CREATE TEMP TABLE drafts ()",
            define("take(int) RETURNS int", "DELETE FROM orders WHERE id = $1 RETURNING id"),
            define("take_as_owner(int) RETURNS int SECURITY DEFINER", "DELETE FROM orders WHERE id = $1 RETURNING id"),
            define("count_drafts() RETURNS bigint", "SELECT count(*) FROM drafts"))
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        session = Session(new.url)
        expect_all(*[(statement, session(statement), answer) for statement, answer in [
            ("SELECT take(1)", 1), ("CREATE TEMP TABLE drafts ()", -1), ("SELECT count_drafts()", 0), ("SELECT take(2)", 2), ("SELECT take_as_owner(3)", 3),
            ("CREATE TEMP TABLE orders (id int)", -1), ("SELECT take(4)", "0A000"), ("SELECT take_as_owner(4)", "0A000"),
            ("DROP TABLE pg_temp.orders", -1), ("SELECT take(4)", 4), ("SELECT count(*) FROM orders", 96)]])
