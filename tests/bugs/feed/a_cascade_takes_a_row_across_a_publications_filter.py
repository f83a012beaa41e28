"""S1: a foreign key's action moves rows across a publication's row filter, and the subscriber silently keeps the old ones and lacks the new.

The filter names a column outside the replica identity. An `UPDATE` of the table is refused for that with 42P10, but `ON UPDATE CASCADE`
and `ON DELETE SET NULL` are not. Their updates have no old row, so one that leaves the filter is not sent, and one that enters it
comes as an update of a row that the subscriber lacks. PostgreSQL refuses both statements, which is accepted here.

Promises: D180, D360, D362.
Cause: `Catalog::require_followable` (crates/sql/catalog/src/object/publication.rs) is not called for the table that an action writes.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1, and with CONTROL=1, which gives the table a full identity.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must("CREATE TABLE promoters (id int PRIMARY KEY)", "INSERT INTO promoters VALUES (1), (2)",
                "CREATE TABLE events (id int PRIMARY KEY, promoter int REFERENCES promoters ON UPDATE CASCADE ON DELETE SET NULL)",
                "INSERT INTO events VALUES (10, 1), (20, 2)", "CREATE PUBLICATION own FOR TABLE events WHERE (promoter = 1)")
    if os.environ.get("CONTROL"):
        source.must("ALTER TABLE events REPLICA IDENTITY FULL")
    copy = Follower(publisher, subscriber, "CREATE TABLE events (id int PRIMARY KEY, promoter int)", "own")
    cases = []
    for statement in "DELETE FROM promoters WHERE id = 1", "UPDATE promoters SET id = 1 WHERE id = 2":
        source(statement)
        cases.append((statement, copy.rows("SELECT * FROM events ORDER BY id"), source.rows("SELECT * FROM events WHERE promoter = 1 ORDER BY id")))
    expect_all(*cases)
