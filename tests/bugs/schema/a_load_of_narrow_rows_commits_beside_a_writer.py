"""S5: A COPY of millions of narrow rows, far below 200 MiB, replaces its table, and so gets 40001 if anybody else writes there.

Seen on 18dfe327. The documents of 95cb781 promised that such a load is an ordinary write, though it then ran out of memory.
Here both the rows and the memory are a quarter of the real ones. Fix: keep less for each key of an ordinary write.
"""
# Slow set: takes long.
from rig import *

with server(gateways=1, journals=1, checkers=1) as s:
    loader, writer = Session(s.url), Session(s.url)
    loader.must("CREATE TABLE t (id int PRIMARY KEY)", "SELECT set_config('statement_memory_limit', '256MB', false) FROM pg_settings WHERE name = 'statement_memory_limit'", "BEGIN")
    with loader.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{number}\n" for number in range(1_200_000)))
    writer.must("INSERT INTO t VALUES (-1)")
    expect(loader("COMMIT"), -1, what="the load's COMMIT")
