"""S5: At PostgreSQL's READ COMMITTED, `LOCK TABLE` of a partition does not keep out a `FOR UPDATE` of its rows that names the partitioned table.

The holder of the exclusive lock then has to wait for a row of its own table. docs/sql/partitions.md admits it.

Promises: D92, D290.
Cause: a locking query takes the table's lock only on the table that it names (a guess).
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the query that names the partition waits.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    holder, other = Session(s.urls[0]), Session(s.urls[1])
    holder.must("CREATE TABLE seats (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE stalls PARTITION OF seats DEFAULT", "INSERT INTO seats VALUES (1)",
                "BEGIN", "LOCK TABLE stalls IN EXCLUSIVE MODE")
    other.must("SET lock_timeout = 500")
    assert other("SELECT id FROM stalls FOR UPDATE") == "55P03"
    expect(other("SELECT id FROM seats FOR UPDATE"), "55P03")
