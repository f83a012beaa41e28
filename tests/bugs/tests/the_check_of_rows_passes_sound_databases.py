"""S5: scripts/check-rows.sql, which the changelog tells users of 0.4.0 to run, accuses sound rows of a default partition, and fails on a table called `scanned`.

Promise: the changelog's "What to check after 0.4.0", and the script's own words that a bound with MINVALUE or MAXVALUE is left out.
Cause: `homes` drops each edge that mentions either word, even `(2027, MINVALUE)`. That loosens the test of the partition itself, but the
same condition then says which rows must not be in the default partition. And the script's alias `scanned` is hidden by a table of that name.
Seen 3 of 3 times. The script is newer than 0.4.0. It is at fault by itself, so it shows on PostgreSQL too.
With CONTROL=1 the bounds have numbers, and the table has another name.
"""
from rig import *

least, name = ("0", "seen") if os.environ.get("CONTROL") else ("MINVALUE", "scanned")
with server() as running:
    def complaint():
        return subprocess.run([POSTGRES / "psql", "-qX", running.url, "-f", "scripts/check-rows.sql"], capture_output=True, text=True).stderr

    session = Session(running.url)
    session.must("CREATE TABLE sales (year integer, id integer) PARTITION BY RANGE (year, id)",
                 f"CREATE TABLE sales_2026 PARTITION OF sales FOR VALUES FROM (2026, {least}) TO (2027, {least})",
                 "CREATE TABLE other_sales PARTITION OF sales DEFAULT", "INSERT INTO sales VALUES (2026, 1), (2030, 2)")
    of_bounds = complaint()
    session.must("DROP TABLE sales", f"CREATE TABLE {name} (ticket integer PRIMARY KEY)")
    expect_all(("the check of sound partitions", of_bounds, ""), (f"the check of the table {name}", complaint(), ""))
