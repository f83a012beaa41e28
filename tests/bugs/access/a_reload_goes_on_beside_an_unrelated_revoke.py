"""S5: An ordinary role's `TRUNCATE` and reload of its own table gets 40001 if anybody meanwhile revokes an unrelated function from PUBLIC.

Promise: D50, and schema.md: "Changes of unrelated objects neither wait for each other nor fail each other". roles.md does allow 40001
for a change of schema whose role has lost "any right". No fault. A regression: it commits on 0.4.0 and before 2166ee23.
Cause: `loses_rights` in rights/authors.rs counts every right of PUBLIC, used or not, also once the snapshot has moved.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    job, admin = Session(s.urls[0]), Session(s.urls[1])
    admin.must("CREATE ROLE loader", "CREATE TABLE prices (n int)", "ALTER TABLE prices OWNER TO loader",
               "CREATE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    job.must("SET ROLE loader", "BEGIN; TRUNCATE prices")
    admin.must("REVOKE ALL ON FUNCTION unrelated FROM PUBLIC")
    expect([job("INSERT INTO prices VALUES (1)"), job("COMMIT")], [1, -1])
