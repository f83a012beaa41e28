"""S2: A `COPY` whose stable default calls a volatile reader of the table now stores 0, 1, 2, where PostgreSQL and 0.4.0 store 0, 0, 0.

Promise: D50. It came with 4f077a4e: 0.4.0 holds for the short load, and is wrong only from row 1,001 on.
Cause: under a default that is not volatile, PostgreSQL buffers 1,000 rows or 64 KB, so the reader sees whole buffers only.
crates/sql/bulk/src/copy.rs now shows it each row. The fix's test asks only whether any row was seen.
Seen every time. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION so_far() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loaded); END'",
           "CREATE FUNCTION wrapped() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN so_far(); END'",
           "CREATE TABLE loaded (id int PRIMARY KEY, earlier int DEFAULT wrapped())")
    with a.connection.cursor().copy("COPY loaded (id) FROM STDIN") as copy:
        copy.write("1\n2\n3\n")
    expect(a("SELECT array_agg(earlier ORDER BY id) FROM loaded"), [0, 0, 0], what="the stored defaults")
