"""S5: the catalogs forget options that have no effect here: `UNLOGGED`, storage parameters, `NO INHERIT` and `CLUSTER ON`. So a dump lacks them.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE UNLOGGED TABLE t (n int PRIMARY KEY CHECK (n > 0) NO INHERIT) WITH (fillfactor = 50)", "ALTER TABLE t CLUSTER ON t_pkey")
    expect_all(*((text, one(text), wanted) for text, wanted in [
        ("SELECT relpersistence::text FROM pg_class WHERE relname = 't'", "u"),
        ("SELECT reloptions FROM pg_class WHERE relname = 't'", ['fillfactor=50']),
        ("SELECT connoinherit FROM pg_constraint WHERE conname = 't_n_check'", True),
        ("SELECT indisclustered FROM pg_index WHERE indrelid = 't'::regclass", True),
    ]))
