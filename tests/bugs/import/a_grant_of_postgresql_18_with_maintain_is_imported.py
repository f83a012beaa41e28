"""S5: from PostgreSQL 17 on, a role that has `GRANT ALL` less one privilege on a table cannot be imported with any of them.

The dump then lists `MAINTAIN`, and the target rejects the whole grant with 22023. The import stops. With `--skip-unsupported`, or
in a restored dump, the role has no right to the table.

Promise: D179. Cause: `roles::translate` in crates/operate/import/src/schema/roles.rs passes the list on as it is.
Seen 3 of 3, from PostgreSQL 18. It holds with CONTROL=1, which revokes `MAINTAIN` too.
"""
# Expected to fail until its bug is fixed.
from _newer import newer_postgres
from _roles import log_in
from rig import *

with newer_postgres(17) as old, cluster() as new:
    Session(old.url).must("CREATE USER shop", "CREATE TABLE orders (id int PRIMARY KEY)", "GRANT ALL ON orders TO shop",
                          f"REVOKE TRUNCATE{', MAINTAIN' if os.environ.get('CONTROL') else ''} ON orders FROM shop")
    done = ledgerline("import", "--from", old.url, "--to", new.url, "--skip-unsupported")
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    expect(log_in(new.url, "shop")("INSERT INTO orders VALUES (1)"), 1, what="the role's insert")
