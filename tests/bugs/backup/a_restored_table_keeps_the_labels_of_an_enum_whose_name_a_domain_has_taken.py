"""S2: `restore --table` succeeds with other values, if an enum has been replaced by a domain of the same name.

The labels 8.5 and 9.5 come back as 9 and 10. Promises D73 and D342. No fault. 0.4.0 has the bug too: it is a variant that ce006a9a left.
Cause: `has_same_fields` (crates/operate/extract/src/restore/definition.rs) accepts any namesake unless the old type is a composite one.
Seen 3 of 3 on a4888201. It holds with CONTROL=1, which makes the enum anew.
"""
import os

from rig import Session, cluster, expect, scratch

ENUM = "CREATE TYPE shoe_size AS ENUM ('8.5', '9.5')"

with cluster(gateways=1) as c, scratch() as folder:
    one = Session(c.url)
    one.must(ENUM, "CREATE TABLE shoes (id int PRIMARY KEY, size shoe_size)", "INSERT INTO shoes VALUES (1, '8.5'), (2, '9.5')")
    c.do("backup", "--to", folder / "backup").check_returncode()
    one.must("DROP TYPE shoe_size CASCADE", ENUM if os.environ.get("CONTROL") else "CREATE DOMAIN shoe_size AS numeric(2)")
    restore = c.do("restore", "--from", folder / "backup", "--table", "shoes")
    if restore.returncode == 0:
        expect(one.rows("SELECT size::text FROM shoes_restored ORDER BY id"), [("8.5",), ("9.5",)], what="the restored sizes")
    else:
        assert "shoe_size" in restore.stderr, restore.stderr
