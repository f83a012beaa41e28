"""S5: a loop's body gets 55006 for a table of a function whose call PostgreSQL leaves out.

Seen on 81e88ee3.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t AS SELECT 1 AS id", "CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM t'")
    expect(a("DO $$DECLARE r record; BEGIN FOR r IN SELECT * FROM ids() WHERE false UNION ALL SELECT 1 LOOP TRUNCATE t; END LOOP; END$$"), -1)
