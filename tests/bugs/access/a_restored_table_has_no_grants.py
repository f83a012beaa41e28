"""S3: `restore --table` opens the copy to every role that has default privileges, also one that may not read the original.

docs/backup.md says that the new table has no grants. `restore_table` in crates/operate/extract/src/restore.rs runs a plain CREATE TABLE as the first
superuser, so that role's ALTER DEFAULT PRIVILEGES apply. A table from which the application's role was shut out can be read and changed by it,
just before the operator copies its rows back.

A fix: create the table with an empty access list, in the same transaction.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c, scratch() as folder:
    Session(c.url).must("CREATE USER shop", "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT ALL ON TABLES TO shop",
                        "CREATE TABLE cards (id int PRIMARY KEY, number text)", "REVOKE ALL ON cards FROM shop",
                        "INSERT INTO cards VALUES (1, '4111 1111 1111 1111')")
    for words in [("backup", "--to", folder / "b"), ("restore", "--from", folder / "b", "--table", "cards")]:
        c.do(*words).check_returncode()
    shop = Session(c.url.replace("ledgerline@", "shop@"))
    expect(shop("SELECT number FROM cards"), "42501", what="the original")
    expect(shop("SELECT number FROM cards_restored"), "42501", what="what the role reads from the restored table")
