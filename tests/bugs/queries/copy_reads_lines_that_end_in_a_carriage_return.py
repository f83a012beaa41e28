"""S2: COPY of a file whose lines end in a bare carriage return, as Excel's "CSV (Macintosh)" does, succeeds and stores nothing, or one garbled row.

`Format::take_field` in crates/sql/executor/src/copy/format.rs ends a line only at LF or CR LF, and takes any other CR for data. With HEADER the
whole file is then the header. PostgreSQL takes the first line's ending for the file's, and rejects an unquoted CR in any other file with 22P04.
Fix: do the same, or reject every bare CR.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE fans (id int, email text)")

    def load(options, data):
        sql.must("DELETE FROM fans")
        try:
            with sql.connection.cursor().copy(f"COPY fans {options}") as copy:
                copy.write(data)
        except psycopg.Error:
            return "rejected"
        return sql.rows("SELECT email FROM fans ORDER BY email")

    both = [("a@x",), ("b@x",)]
    expect_all(("CSV with a header", load("FROM STDIN (FORMAT csv, HEADER)", b"id,email\r1,a@x\r2,b@x\r"), both, "rejected"),
               ("one column of text", load("(email) FROM STDIN", b"a@x\rb@x\r"), both, "rejected"),
               ("CR CR LF, from a file that was converted twice", load("FROM STDIN (FORMAT csv)", b"1,a@x\r\r\n2,b@x\r\r\n"), both, "rejected"))
