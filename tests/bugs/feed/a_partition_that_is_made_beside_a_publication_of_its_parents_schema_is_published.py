"""S5: A publication of a schema leaves out a partition that is being made in another schema at the same moment.

Whichever of the two comes second is refused with 0A000, but only if it can see the first.
"""
from rig import Session, cluster, expect

with cluster() as c:
    one, other = Session(c.url), Session(c.url)
    one.must("CREATE SCHEMA archive", "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)",
             "BEGIN", "CREATE TABLE archive.rest PARTITION OF orders DEFAULT")
    other.must("CREATE PUBLICATION feed FOR TABLES IN SCHEMA public")
    one("COMMIT")
    expect(other.rows("SELECT tablename FROM pg_publication_tables"),
           other.rows("SELECT tablename FROM pg_tables WHERE schemaname = 'archive'"), what="the published tables")
