"""S5: any storage parameter is kept, with a value of any length, and so is an unlogged table in a publication. PostgreSQL cannot restore such a dump.
And a sequence that no table owns forgets `UNLOGGED`.

Seen on 41305a9d.
"""
from rig import *

WRONG = ["ALTER TABLE t SET (fillfactor = 500)", "ALTER TABLE t SET (fillfactor = 'x')", "ALTER TABLE t SET (autovacuum_nothing = 1)",
         "ALTER TABLE t SET (autovacuum_enabled = 'o')", "ALTER TABLE t SET (autovacuum_vacuum_scale_factor = 'NaN')", "CREATE INDEX ON t (id) WITH (autovacuum_enabled = off)",
         "CREATE INDEX ON t USING brin (id) WITH (fillfactor = 50)", "ALTER TABLE t ADD UNIQUE (id) WITH (fillfactor = 5)", "CREATE PUBLICATION loud FOR TABLE quiet"]
RIGHT = ["ALTER TABLE t SET (fillfactor = '50', autovacuum_enabled = n, autovacuum_vacuum_insert_threshold = -1, autovacuum_analyze_scale_factor = 1e-2)",
         "ALTER TABLE t SET (toast.autovacuum_enabled = false, autovacuum_freeze_max_age = 2000000000)", "ALTER TABLE t RESET (autovacuum_nothing)",
         "CREATE INDEX ON t USING brin (id) WITH (pages_per_range = 4, autosummarize)", "ALTER TABLE t ADD UNIQUE (id) WITH (deduplicate_items = off)"]

with server() as s:
    a = Session(s.urls[0])
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "CREATE UNLOGGED TABLE quiet (id int PRIMARY KEY)", "CREATE PUBLICATION news FOR TABLE t",
           "CREATE UNLOGGED SEQUENCE numbers", "ALTER SEQUENCE numbers RESTART 5")
    expect_all(*[(text, a(text), "22023") for text in WRONG], *[(text, a(text), -1) for text in RIGHT],
               ("a published table", a("ALTER TABLE t SET UNLOGGED"), "55000"),
               ("a sequence", Session(s.urls[1])("SELECT relpersistence::text FROM pg_class WHERE relname = 'numbers'"), "u"))
