"""S3: a role with no grant drops other roles' columns, defaults and views by DROP EXTENSION IF EXISTS … CASCADE, once the extension's schema has been dropped.

Seen on 18dfe327. DROP SCHEMA took an extension along, even without CASCADE, and left what used it, so its table could no longer be written.
DROP EXTENSION IF EXISTS then found no extension, and so no owner to ask for, but still cascaded.
"""
from rig import *
from _roles import *

COLUMNS = "SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'fans'::regclass AND attnum > 0 AND NOT attisdropped"

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE SCHEMA tools", "CREATE EXTENSION pgcrypto SCHEMA tools",
               "CREATE TABLE fans (name text, salt bytea DEFAULT tools.gen_random_bytes(4), hash bytea GENERATED ALWAYS AS (tools.digest(name, 'md5')) STORED)",
               "CREATE VIEW hashes AS SELECT tools.digest('x', 'md5')", "INSERT INTO fans VALUES ('Ann')")
    eve, refused = log_in(s.url, "eve"), admin("DROP SCHEMA tools")
    admin.must("DROP SCHEMA IF EXISTS tools CASCADE")
    left = admin(COLUMNS)
    expect_all(("DROP SCHEMA without CASCADE", refused, "2BP01"), ("the columns", left, ["name", "salt"]),
               ("the view", admin("TABLE hashes"), "42P01"), ("an insert", admin("INSERT INTO fans VALUES ('Bob')"), 1),
               ("the stranger's statement", eve("DROP EXTENSION IF EXISTS pgcrypto CASCADE"), -1),
               ("the columns after it", admin(COLUMNS), left), ("the rows", admin("SELECT count(*) FROM fans"), 2))
