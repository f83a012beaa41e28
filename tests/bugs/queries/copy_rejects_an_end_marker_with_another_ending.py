r"""S5: COPY takes a `\.` whose line ends otherwise than the earlier ones for the end of its data. PostgreSQL rejects such a file with 22P04.

Seen on 60753cf3. `Decoder` (crates/sql/executor/src/copy/format.rs) looks for the marker before either ending, and does not ask `Endings`.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE notes (note text)")

    def load(data):
        try:
            with one.connection.cursor().copy("COPY notes FROM STDIN") as copy:
                copy.write(data)
        except psycopg.Error as error:
            return error.sqlstate
        return one.rows("DELETE FROM notes RETURNING note")

    expect_all(*[(repr(data), load(data), "22P04") for data in [b"a\n\\.\r\n", b"a\r\\.\n", b"a\r\n\\.\n", b"a\n\\.\rb\n"]])
