"""S5: a subscriber of PostgreSQL 16 or later cannot subscribe `WITH (origin = none)`, because Ledgerline refuses `pg_subscription_rel`.

The stream takes that option, and docs/sql/catalogs.md says that the catalogs of subscriptions are empty.

Promises: D360, B15. Cause, by reading: crates/sql/catalog/src/tables.txt does not define that table.
Seen 3 of 3, with PostgreSQL 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _newer import newer_postgres
from _subscriber import eventually
from rig import *

TABLE = "CREATE TABLE orders (id int PRIMARY KEY)"

with newer_postgres(16) as subscriber, server() as publisher:
    Session(publisher.url).must(TABLE, "INSERT INTO orders VALUES (1)", "CREATE PUBLICATION shop FOR ALL TABLES")
    copy = Session(subscriber.url)
    copy.must(TABLE)
    copy(f"CREATE SUBSCRIPTION shop CONNECTION '{publisher.url}' PUBLICATION shop WITH (origin = none)")
    expect(copy.complaint.partition("\n")[0], "", what="the subscription's error")
    expect(eventually(lambda: copy("TABLE orders"), 1), 1)
