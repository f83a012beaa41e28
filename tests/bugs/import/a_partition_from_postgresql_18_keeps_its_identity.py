"""S5: After an import from PostgreSQL 18, an INSERT into a partition that leaves out the identity column fails with 23502, and the check said nothing.

Since PostgreSQL 17 a partition shares its table's identity. Here it has none, as in 15, so an UPDATE of a GENERATED ALWAYS column passes there too.

Promises: D142, D374, D179.
Cause: `inherit_columns` in crates/sql/ddl/src/partition.rs gives a partition no identity, and the importer does not look for one.
Seen 3 of 3. Control: with CONTROL=1 the column is a `serial`.
"""
# Expected to fail until its bug is fixed.
from _newer import *

ID = "serial" if os.environ.get("CONTROL") else "int GENERATED ALWAYS AS IDENTITY"
INSERT = "INSERT INTO orders_2030 (year) VALUES (2030)"

with newer_postgres(17) as source, cluster(gateways=1) as target:
    Session(source.url).must(f"CREATE TABLE orders (id {ID}, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
                             "CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES IN (2030)", INSERT)
    done = ledgerline("import", "--from", source.url, "--to", target.url)
    if "identity" not in done.stdout.lower():
        done.check_returncode()
        expect(Session(target.url)(INSERT), 1, what="the application's INSERT in the target")
