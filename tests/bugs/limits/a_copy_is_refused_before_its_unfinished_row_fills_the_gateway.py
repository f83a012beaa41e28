"""S4: in any format, a COPY asks for memory while its row is still arriving. One that is refused leaves no rows, and its session goes on.

Seen on 95d1de0c, where only the bound of 64 MiB on a row ended it.
"""
import struct

from rig import *

STARTS = dict(text=b"first\n", csv=b'first\n"', binary=b"PGCOPY\n\xff\r\n\0" + bytes(8) + struct.pack("!hi5shi", 1, 5, b"first", 1, 1 << 30))

with server(gateways=1, journals=1, checkers=1) as s:
    loader = Session(s.url)
    loader.must("CREATE TABLE t (body text)", "SET statement_memory_limit = '8MB'")
    for format, start in STARTS.items():
        ending = None
        try:
            with loader.connection.cursor().copy(f"COPY t FROM STDIN (FORMAT {format})") as copy:
                copy.write(start)
                for _ in range(70):
                    copy.write(b"x" * 1_000_000)
        except psycopg.Error as error:
            ending = error.sqlstate
        expect(ending, "53200", what=f"the end of a COPY of {format}")
        expect(loader.rows("SELECT count(*) FROM t"), [(0,)], what=f"the rows that a refused COPY of {format} has left")
    with loader.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write(b"second\n")
    expect(loader.rows("SELECT body FROM t"), [("second",)], what="the rows of a later COPY")
