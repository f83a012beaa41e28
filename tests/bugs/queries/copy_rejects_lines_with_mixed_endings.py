"""S2: COPY takes some files with mixed line endings, which PostgreSQL rejects, and adds an empty row if only the last line has a newline after its carriage return.

Observed at fe4cc4d. `Format::take_field` (crates/sql/executor/src/copy/format.rs) tells two kinds of ending apart where there are three,
and takes any newline at the end of what has arrived for the one that `Decoder::feed` adds.

Fix: remember which of the three the first line had, and whether a newline was added.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE notes (note text)")

    def load(data):
        try:
            with one.connection.cursor().copy("COPY notes FROM STDIN (FORMAT csv)") as copy:
                copy.write(data)
        except psycopg.Error as error:
            return error.sqlstate
        return one.rows("DELETE FROM notes RETURNING note")

    expect_all(*[(repr(data), load(data), "22P04") for data in [b"a\rb\r\n", b"a\rb\n", b"a\nb\r\n", b"a\r\nb\n", b"a\nb\r"]])
