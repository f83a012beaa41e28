"""S5: a storage parameter that PostgreSQL takes is rejected: an integer in base 8 or 16, and a key's `vacuum_cleanup_index_scale_factor`.

Seen on feea5646.
"""
from rig import *

RIGHT = ["ALTER TABLE t SET (fillfactor = '0x50')", "ALTER TABLE t SET (fillfactor = '0120')", "ALTER TABLE t SET (autovacuum_vacuum_threshold = 0)",
         "ALTER TABLE t ADD PRIMARY KEY (id) WITH (vacuum_cleanup_index_scale_factor = 0.1)"]
WRONG = ["ALTER TABLE t SET (fillfactor = '0x70')", "ALTER TABLE t SET (fillfactor = '010')"]

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int)")
    expect_all(*[(text, a(text), -1) for text in RIGHT], *[(text, a(text), "22023") for text in WRONG])
