"""S2: At PostgreSQL's READ COMMITTED, a COPY, an INSERT or an UPDATE gets 23503 for a parent that was committed before its row was even made, and a COPY gets 23505 for a key that had been deleted.

Promise: D39 and D50 (PostgreSQL's answer), D31 (a unique index refuses nobody wrongly), D274. Neither code invites a retry, and read-committed.md lists no such difference.
An ingester that streams events by COPY, and adds each new parent on another connection first, loses its whole COPY.
Cause: `verify_for` (crates/sql/executor/src/write/foreign.rs) looks past the statement's snapshot only if the statement has routines, and `Validation::check` never does.
PostgreSQL checks a key at a snapshot of its own. A COPY (`Load::write`, crates/sql/bulk/src/load.rs) also judges unique keys by its first snapshot alone.
Seen every time, with no fault. It holds with ON_POSTGRES=1, and with CONTROL=1, where the other session commits before the statement begins.
"""
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    a, b = (Session(url, dbname="shop") for url in s.urls[:2])
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE scans (id int PRIMARY KEY, fan int REFERENCES fans)",
           "INSERT INTO fans VALUES (1)", "INSERT INTO scans VALUES (1, 1), (2, 1)")
    early = os.environ.get("CONTROL")

    def copy(row, other):
        if early:
            b.must(other)
        try:
            with a.connection.cursor().copy("COPY scans FROM STDIN") as stream:
                time.sleep(0.3)
                if not early:
                    b.must(other)
                stream.write_row(row)
        except psycopg.Error as error:
            return error.sqlstate
        return 1

    def slowly(text, other):
        if early:
            b.must(other)
        answer = a.waiting(text)
        if not early:
            b.must(other)
        assert not answer.done(), "the other session was too slow"
        return answer.result()

    expect_all(
        ("COPY of a child", copy((3, 2), "INSERT INTO fans VALUES (2)"), 1),
        ("COPY of a freed key", copy((2, 1), "DELETE FROM scans WHERE id = 2"), 1),
        ("INSERT of a child", slowly("INSERT INTO scans SELECT 4, 3 FROM pg_sleep(2.5)", "INSERT INTO fans VALUES (3)"), 1),
        ("UPDATE of a child", slowly("UPDATE scans SET fan = 4 FROM pg_sleep(2.5) WHERE id = 1", "INSERT INTO fans VALUES (4)"), 1),
    )
