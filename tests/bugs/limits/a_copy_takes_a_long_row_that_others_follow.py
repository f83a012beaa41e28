"""S5: a COPY refuses a row of 40 to 66 MB as longer than 64 MiB, if enough rows follow it.

Seen on 95d1de0c. A row that was cut short was tried again only when twice as much had arrived, and by then the rows behind it were counted as part of it.
"""
# Slow set: takes gigabytes.
import struct

from rig import *

SHORT, PIECE = 1_000_000, 100_000


def encode(format, lengths):
    if format != "binary":
        return b"".join(b"x" * length + b"\n" for length in lengths)
    rows = b"".join(struct.pack("!hi", 1, length) + b"x" * length for length in lengths)
    return b"PGCOPY\n\xff\r\n\0" + bytes(8) + rows + b"\xff\xff"


def load(session, format, lengths):
    data = encode(format, lengths)
    try:
        with session.connection.cursor().copy(f"COPY t FROM STDIN (FORMAT {format})") as copy:
            for start in range(0, len(data), PIECE):
                copy.write(data[start:start + PIECE])
    except psycopg.Error as error:
        return error.sqlstate


with server(gateways=1, journals=1, checkers=1) as s:
    loader = Session(s.url)
    for format, long in dict(text=66_000_000, csv=55_000_000, binary=40_000_000).items():
        loader.must("CREATE TABLE t (body text)")
        expect(load(loader, format, [long] + [SHORT] * 30), None, what=f"the error of a COPY of {format}")
        expect(loader.rows("SELECT count(*), sum(length(body)) FROM t"), [(31, long + 30 * SHORT)], what=f"the rows of {format}")
        expect(load(loader, format, [70_000_000, SHORT]), "54000", what=f"the error for a row of {format} that is too long")
        loader.must("DROP TABLE t")
