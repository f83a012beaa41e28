"""S3: a privilege on a partition that is newer than the import lives on in the target after the source has revoked it, and no message names it.

The partition gets a grant from default privileges, and the importer makes it so at its first row. The source then closes it, since the
table's policy does not bind a query of the partition. The cut-over's list of changes does not have the `REVOKE`, because neither the
first schema nor the last has the grant. In the target, the role reads the rows that the policy hides.

Promises: D179, D377, D378.
Cause: `Rearrangement::of` in crates/operate/import/src/schema/partitions.rs compares only parents, bounds and keys, and what it has run
is not added to the outline.
Seen 3 of 3. It holds with CONTROL=1, which revokes before the first row.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from _roles import log_in
from _subscriber import eventually
from rig import *

REVOKE = "REVOKE ALL ON orders_2 FROM portal"

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE USER portal", "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO portal",
                "CREATE TABLE orders (id int PRIMARY KEY, fan text) PARTITION BY LIST (id)", "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)",
                "REVOKE ALL ON orders_1 FROM portal", "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON orders USING (fan = current_user)")
    with Import(old.url, new.url) as moving:
        source.must("CREATE TABLE orders_2 PARTITION OF orders FOR VALUES IN (2)", *[REVOKE] * bool(os.environ.get("CONTROL")),
                    "INSERT INTO orders VALUES (2, 'ann')")
        target = Session(new.url)
        assert eventually(lambda: target("SELECT count(*) FROM orders"), 1, 30) == 1
        source.must(REVOKE)
        if not moving.cut_over():
            # The operator makes the changes that are listed.
            if "portal" in moving.answer.stderr:
                target.must("SET default_transaction_read_only = off", REVOKE)
            assert moving.cut_over("--accept-schema-changes")
    expect(log_in(new.url, "portal").rows("TABLE orders_2"), "42501", what="what the role reads from the partition")
