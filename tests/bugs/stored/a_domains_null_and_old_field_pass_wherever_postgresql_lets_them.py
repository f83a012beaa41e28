"""S5: A value that already breaks its domain, such as a NULL from an outer join, is rejected when it is inserted into a partitioned table or passed by `EXECUTE … USING`. PostgreSQL does not check it again.

Promise: D50. PostgreSQL stores all three, though each breaks its domain.
Cause: they are tested again. See journal/bugs/a-domains-old-value-was-refused-in-three-more-places.md.
It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import Session, expect_all, server

NULL = "SELECT n FROM (SELECT) one LEFT JOIN t ON false"
CASES = [(f"INSERT INTO archive VALUES (1, ({NULL}))", 1), (f"DO $$BEGIN EXECUTE 'INSERT INTO t VALUES (2, $1)' USING ({NULL}); END$$", -1),
         ("DO $$DECLARE r t; BEGIN SELECT * INTO r FROM t WHERE id = 1; EXECUTE 'INSERT INTO t SELECT ($1).*' USING r; END$$", -1)]

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN small AS int NOT NULL", "CREATE TABLE t (id int, n small)", "INSERT INTO t VALUES (1, 500)",
           "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID",
           "CREATE TABLE archive (id int, n small) PARTITION BY LIST (id)", "CREATE TABLE rest PARTITION OF archive DEFAULT")
    expect_all(*[(text, a(text), wanted) for text, wanted in CASES])
