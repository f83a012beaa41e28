"""S2: A session whose old catalog has been taken from it still has its temporary tables, statements, cursors and role.

This never failed. It guards the fix of an_idle_connection_keeps_no_old_catalog.py.
"""
from rig import *

with cluster(gateways=1, gateway_threads=1) as c:
    admin, session = Session(c.url), Session(c.url)
    admin.must("CREATE TABLE t AS SELECT 1 k", "CREATE TABLE staging ()", "CREATE TYPE mood AS ENUM ('glad')", "CREATE ROLE shop")
    session.must("CREATE TEMP TABLE t AS SELECT 2 k", "PREPARE q AS TABLE t")

    def later(statement):
        for _ in range(6):
            admin.must("TRUNCATE staging", "TABLE staging")
        return session(statement)

    expect(later("TABLE t"), 2)
    expect(later("EXECUTE q"), 2)
    session.must("DECLARE moods CURSOR WITH HOLD FOR SELECT 'glad'::mood")
    expect(later("FETCH moods"), "glad")
    session.must("CLOSE moods")
    later("DISCARD TEMP")
    expect(later("EXECUTE q"), 1)
    later("SET statement_memory_limit = '100MB'")
    expect(later("SHOW statement_memory_limit"), "100MB")
    later("SET ROLE shop")
    expect(later("SELECT current_user"), "shop")
    expect(later("EXECUTE q"), "42501")
