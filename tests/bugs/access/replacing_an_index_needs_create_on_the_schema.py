"""S5: a table's owner can replace a unique constraint by one of the same name within one `ALTER TABLE`, without `CREATE` on the schema. PostgreSQL rejects that.

Seen on 255b9289. `takes_a_name` in crates/sql/executor/src/ddl/access.rs finds no new name.
"""
from rig import *
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER eve", "CREATE TABLE seats (a int CONSTRAINT one UNIQUE, b int)", "ALTER TABLE seats OWNER TO eve")
    expect(log_in(s.url, "eve")("ALTER TABLE seats DROP CONSTRAINT one, ADD CONSTRAINT one UNIQUE (b)"), "42501")
