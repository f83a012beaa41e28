"""S5: a table's owner who lacks USAGE on a schema that one of its checks, generated columns or domains reaches gets 42501 for a rewrite that concerns other columns, such as adding a `serial` column or dropping the primary key. PostgreSQL allows those. Granting USAGE gets past it.

Seen on f0291262, and not before. `require_homes_for` asks for all of a rewritten table's expressions.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE FUNCTION {} RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$".format

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "GRANT USAGE ON SCHEMA tools TO eve", FUNCTION("tools.tidy(text)", "lower($1)"))
    log_in(s.url, "eve").must(FUNCTION("own(text)", "tools.tidy($1)"), "CREATE TABLE fans (id int PRIMARY KEY, name text CHECK (own(name) <> ''), age int)", "INSERT INTO fans VALUES (1, 'Ann', 30)")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve")
    eve = log_in(s.url, "eve")
    expect_all(*((change, eve(f"ALTER TABLE fans {change}"), -1) for change in ("ALTER age TYPE text", "ADD seat serial", "DROP CONSTRAINT fans_pkey")))
