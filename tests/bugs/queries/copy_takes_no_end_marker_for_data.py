r"""S5: in COPY's text format, a `\.` that does not end the data is loaded as a dot. PostgreSQL fails.

Seen on eaac8eb4.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE lines (line text)")

    def load(data, piece):
        a.must("DELETE FROM lines")
        try:
            with a.connection.cursor().copy("COPY lines FROM STDIN") as copy:
                for start in range(0, len(data), piece):
                    copy.write(data[start:start + piece])
        except psycopg.Error as error:
            return error.sqlstate
        return a("SELECT string_agg(line, ' ' ORDER BY line) FROM lines")

    cases = [("a\n\\.b\n", "22P04"), ("a\\.b\n", "22P04"), ("a\\.", "22P04"), ("a\n\\.", "22P04"),
             ("a\\\\.b\n", "a\\.b"), ("a\n\\.\n", "a"), ("a\r\n\\.\r\n", "a"), ("a\r\\.\r", "a")]
    expect_all(*((f"{data!r} in pieces of {piece}", load(data, piece), wanted) for data, wanted in cases for piece in (1, 100)))
