"""S5: a subscriber stops for good if a transaction truncates a table that has a column list, and then changes that list or unpublishes the table.

The truncation is described with columns that were not published then, and which the subscriber lacks.

Promises: D180, D362.
Cause: `PgOutput::truncate` in crates/sql/publisher/src/output/pgoutput.rs passes no former definition to `sieve`.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must("CREATE TABLE fans (id int PRIMARY KEY, card text)", "INSERT INTO fans VALUES (1, 'secret')", "CREATE PUBLICATION shop FOR TABLE fans (id)")
    copy = Follower(publisher, subscriber, "CREATE TABLE fans (id int PRIMARY KEY)", "shop")
    source.must("BEGIN; TRUNCATE fans; ALTER PUBLICATION shop DROP TABLE fans; COMMIT")
    expect(copy.rows("TABLE fans"), [], what="the subscriber's rows")
