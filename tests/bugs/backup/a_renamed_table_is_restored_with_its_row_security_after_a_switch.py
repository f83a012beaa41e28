"""S3: After a switch to the standby, `restore --table` leaves out the row security of a table that has got it, and another name, since the backup. A member of `pg_read_all_data` reads all rows of the copy.

Promises: D172, and docs/backup.md: "If the table has or had row security, so has the copy".
Cause: `Catalogs::has_row_security` (crates/operate/extract/src/restore/definition.rs) follows an oid only in the cluster that took
the backup. A promoted standby has the same oids, but is another cluster.
It showed in every run. 0.4.0 gives no copy row security. CONTROL=1 leaves the table its name, and holds.
"""
# Slow set: takes long.
import os

from _standby import pair
from rig import Session, expect

with pair() as both:
    Session(both.primary.url).must("CREATE USER analyst IN ROLE pg_read_all_data", "CREATE TABLE fans (id int PRIMARY KEY)",
                                   "INSERT INTO fans VALUES (1), (2)")
    both.start("backup")
    both.start("restore")
    both.await_standby()
    both.primary.do("demote", "--to", both.archive).check_returncode()
    both.promote().check_returncode()
    admin = Session(both.standby.url)
    admin.must("ALTER TABLE fans ENABLE ROW LEVEL SECURITY")
    if not os.environ.get("CONTROL"):
        admin.must("ALTER TABLE fans RENAME TO customers")
    both.standby.do("restore", "--from", both.archive, "--table", "fans").check_returncode()
    expect(Session(both.standby.url, user="analyst")("SELECT count(*) FROM fans_restored"), 0, what="the rows that the analyst sees")
