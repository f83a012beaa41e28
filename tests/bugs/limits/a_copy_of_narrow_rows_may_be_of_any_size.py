"""S5: COPY of some four million narrow rows into an empty table fails with 53200, although docs/sql.md says that it may be of any size, and a larger one works.

`choose_route` in crates/sql/executor/src/load.rs goes by the rows' bytes alone, and leaves a load of under 200 MiB an ordinary write. There each key takes some 300 bytes of memory.
Here both the rows and the memory are a quarter of that.

A fix: count the keys too.
"""
# Slow set: takes long, judges a time.
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY)", "SET statement_memory_limit = '256MB'")
    with contextlib.suppress(psycopg.errors.OutOfMemory), s.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{number}\n" for number in range(1_200_000)))
    expect(s("SELECT count(*) FROM t"), 1_200_000, what="rows")
