"""S3: The owner of a partitioned table renames columns and drops checks of a partition that is another role's.

Promise: D313.
Cause: as in changing_a_partitioned_table_needs_its_partitions_owner.py. This one also has what must go on working.
Control: it holds with ON_POSTGRES=1.
"""
from _roles import *

DENIED = ["ALTER TABLE orders RENAME cents TO price", "ALTER TABLE orders DROP CONSTRAINT positive", "ALTER TABLE orders ADD note text",
          "ALTER TABLE orders ALTER cents SET NOT NULL", "ALTER TABLE orders ALTER cents SET DEFAULT 1",
          "ALTER TABLE orders RENAME CONSTRAINT positive TO paid"]
ALLOWED = ["CREATE INDEX ON orders (year)", "DROP INDEX by_cents", "ALTER TABLE orders ADD UNIQUE (year)", "DROP TRIGGER touch ON orders",
           "ALTER TABLE orders DISABLE TRIGGER touch", "DROP FUNCTION touch CASCADE", "DROP FUNCTION is_positive CASCADE",
           "TRUNCATE orders", "ALTER TABLE orders DETACH PARTITION old", "DROP TABLE orders", "COMMENT ON CONSTRAINT positive ON orders IS 'x'",
           "CREATE TABLE new PARTITION OF orders FOR VALUES IN (2030)"]

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER shop", "CREATE USER archivist", "GRANT CREATE ON SCHEMA public TO shop")
    shop = log_in(it.url, "shop")
    shop.must("CREATE FUNCTION is_positive(int) RETURNS bool IMMUTABLE RETURN $1 > 0",
              "CREATE TABLE orders (year int, cents int CONSTRAINT positive CHECK (is_positive(cents))) PARTITION BY LIST (year)",
              "CREATE TABLE old PARTITION OF orders DEFAULT", "CREATE INDEX by_cents ON orders (cents)",
              "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
              "CREATE TRIGGER touch BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION touch()")
    admin.must("ALTER TABLE old OWNER TO archivist")

    def attempt(change):
        answer = shop(f"BEGIN; {change}")
        shop.must("ROLLBACK")
        return change, answer, "42501" if change in DENIED else -1

    expect_all(*map(attempt, DENIED + ALLOWED))
