"""S2: `restore --table` puts a composite value's parts into the wrong fields, or rounds them, if the type has been replaced by another of the same name.

The command succeeds. `(place).lat` of the restored table is the backup's longitude, and a rate of 0.1234 comes back as 0.12.
To make it anew is the way to add, drop or rename a composite type's fields here.
Promises D73 and D342: a table comes back as it was, "if its columns' types still exist". No fault. 0.4.0 has the bug too.
Cause: `Catalogs::newest` (crates/operate/extract/src/restore/definition.rs) falls back on the old name when the oid is gone, even in the same
cluster. Nothing compares the namesake's fields, and the rows go through COPY as text.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, which makes the new type like the old one.
"""
import os

from rig import Session, cluster, expect, scratch

OLD, NEW = "lon int, lat int, rate numeric", "lat int, lon int, rate numeric(4, 2)"
READ = "SELECT (place).lat, (place).lon, (place).rate::text FROM "

with cluster(gateways=1) as c, scratch() as folder:
    one = Session(c.url)
    one.must(f"CREATE TYPE spot AS ({OLD})", "CREATE TABLE venues (id int PRIMARY KEY, place spot)", "INSERT INTO venues VALUES (1, (13, 52, 0.1234))")
    wanted = one.rows(READ + "venues")
    c.do("backup", "--to", folder / "backup").check_returncode()
    one.must("DROP TYPE spot CASCADE", f"CREATE TYPE spot AS ({OLD if os.environ.get('CONTROL') else NEW})")
    restore = c.do("restore", "--from", folder / "backup", "--table", "venues")
    if restore.returncode == 0:
        expect(one.rows(READ + "venues_restored"), wanted, what="the restored latitude, longitude and rate")
    else:
        assert "spot" in restore.stderr, restore.stderr
