"""S5: a stranger's temporary default, check, view or domain fails the commit of a migration that drops what it names.

Seen on 782cca0b. The migration must commit. The temporary object may then fail, but its session, the catalogs and later migrations must go on.
"""
from rig import *
from _roles import *

BAITS = [
    ("CREATE TEMP TABLE bait (n int DEFAULT seven())", "INSERT INTO bait DEFAULT VALUES"),
    ("CREATE TEMP TABLE bait (n int CHECK (n < seven()))", "INSERT INTO bait VALUES (1)"),
    ("CREATE TEMP TABLE bait (n int, m int GENERATED ALWAYS AS (n + seven()) STORED)", "INSERT INTO bait VALUES (1)"),
    ("CREATE TEMP TABLE bait (n bigint DEFAULT nextval('numbers'))", "INSERT INTO bait DEFAULT VALUES"),
    ("CREATE TEMP TABLE bait (n text DEFAULT 'calm'::mood::text)", "INSERT INTO bait DEFAULT VALUES"),
    ("CREATE TEMP TABLE bait (n int DEFAULT ('(1)'::orders).id CHECK (n = (ROW(n)::orders).id))", "INSERT INTO bait DEFAULT VALUES"),
    ("CREATE TEMP VIEW bait AS SELECT seven()", "TABLE bait"),
    ("CREATE DOMAIN pg_temp.bait AS int CHECK (VALUE < seven())", "SELECT 1::pg_temp.bait"),
]
CATALOGS = ["SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef", "SELECT pg_get_constraintdef(oid) FROM pg_constraint", "TABLE pg_views", "TABLE pg_depend", "TABLE information_schema.columns"]

with cluster() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve")
    for bait, use in BAITS:
        admin.must("CREATE TABLE orders (id int)", "CREATE SEQUENCE numbers", "CREATE TYPE mood AS ENUM ('calm')", "CREATE FUNCTION seven() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7'")
        eve = log_in(s.url, "eve")
        admin.must("BEGIN", "DROP TABLE orders", "DROP SEQUENCE numbers", "DROP TYPE mood", "DROP FUNCTION seven")
        eve.must(bait)
        expect(admin("COMMIT"), -1, what=f"the migration's commit after {bait}")
        expect(eve(use), "42704", "42P01", "42809", what=f"the use of {bait}")
        for session in (admin, eve):
            session.must(*CATALOGS, "CREATE TEMP TABLE later ()", "DROP TABLE later")
        eve.must("DISCARD TEMP")
