"""S3: The owner of a partitioned table can drop and rewrite the columns of a partition that is another role's, and put triggers on it.

Such a trigger then runs with that other role's rights, when it writes to its own table. PostgreSQL refuses each with 42501.

Promise: D313 (nothing is allowed that PostgreSQL denies).
Cause: `Editor::publish` in crates/sql/ddl/src/lib.rs calls `authorize` before `conform_partitions`, so the changes of the
partitions are never judged.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER shop", "CREATE USER archivist", "GRANT CREATE ON SCHEMA public TO shop")
    shop = log_in(it.url, "shop")
    shop.must("CREATE TABLE orders (year int, cents int, note text) PARTITION BY LIST (year)",
              "CREATE TABLE orders_2020 PARTITION OF orders FOR VALUES IN (2020)", "INSERT INTO orders VALUES (2020, 100, 'kept')",
              "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
    admin.must("ALTER TABLE orders_2020 OWNER TO archivist")
    expect_all(*[(change, shop(change), "42501") for change in [
        "ALTER TABLE orders DROP COLUMN note",
        "ALTER TABLE orders ALTER cents TYPE text USING 'gone'",
        "ALTER TABLE orders ADD CHECK (year > 0)",
        "CREATE TRIGGER touch BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION touch()",
    ]])
