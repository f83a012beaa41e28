"""S3: After a column that a definer's function reads is renamed and a masked one takes its name, an open transaction still reads the old column through the function.

Promises: D82, D175, and docs/sql/roles.md ("something that it names is renamed"). No fault. A new transaction gets the masked value, and so does the open one in PostgreSQL. 0.4.0 has the bug too.
Cause: `loses_deciding_name_in` (crates/sql/catalog/src/revocation.rs) compares the names of tables, views and routines, but not of columns.
Seen 3 of 3 on d07f1711. It holds with ON_POSTGRES=1, and with CONTROL=1, which swaps tables in place of columns.
"""
import os

from rig import Session, expect, server

with server() as s:
    admin, clerk = Session(s.url), Session(s.url)
    admin.must("CREATE ROLE clerk", "CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked",
               "CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards'")
    clerk.must("SET SESSION AUTHORIZATION clerk", "BEGIN", "SELECT count(*) FROM pg_class")
    if os.environ.get("CONTROL"):
        admin.must("ALTER TABLE cards RENAME TO raw; CREATE TABLE cards AS SELECT masked AS number FROM raw")
    else:
        admin.must("ALTER TABLE cards RENAME number TO raw; ALTER TABLE cards RENAME masked TO number")
    answer = clerk("SELECT peek()")
    clerk.must("ROLLBACK")
    assert clerk("SELECT peek()") == "xxxx"
    expect(answer, "xxxx", "40001", "42501", what="the open transaction's first call")
