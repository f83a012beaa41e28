"""S5: a swap of primary keys gets 40001 if a role with no right to the table makes an empty publication named `pg_publication member`.

Seen on 644299a2. That name had the key that marks the publishing of a whole database.
"""
from rig import *

with cluster(gateways=1) as c:
    s, stranger = Session(c.url), Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", "CREATE ROLE stranger",
           f"GRANT CREATE ON DATABASE {s('SELECT current_database()')} TO stranger",
           "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "BEGIN", "UPDATE t SET id = 3 - id")
    stranger.must("SET ROLE stranger", 'CREATE PUBLICATION "pg_publication member"')
    expect(s("COMMIT"), -1, what="the commit")
