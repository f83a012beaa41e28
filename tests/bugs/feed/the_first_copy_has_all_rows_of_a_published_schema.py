"""S1: a subscriber's first copy silently lacks rows if a publication has both a table's schema and that table with a row filter.

The schema makes the filter void, and the stream treats it so. But the catalog still gives the filter, so the first copy applies it.
The subscriber then has neither all rows nor the filtered ones, and drops each later update of a row that it lacks.

Promises: D180, D360, D362.
Cause: `CatalogView::excerpt` in crates/sql/introspection/src/replication.rs gives the filter for `pg_publication_tables` and
`pg_get_publication_tables` without the test of `schemas` that `PgOutput::sieve` has.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

TABLE = "CREATE TABLE orders (id int PRIMARY KEY, state text)"

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must(TABLE, "INSERT INTO orders VALUES (1, 'new'), (101, 'new')", "CREATE PUBLICATION shop FOR TABLE orders WHERE (id > 100)",
                "ALTER PUBLICATION shop ADD TABLES IN SCHEMA public")
    copy = Follower(publisher, subscriber, TABLE, "shop")
    source.must("INSERT INTO orders VALUES (2, 'new')", "UPDATE orders SET state = 'paid'")
    expect(copy.rows("TABLE orders ORDER BY id"), source.rows("TABLE orders ORDER BY id"), what="the subscriber's rows")
