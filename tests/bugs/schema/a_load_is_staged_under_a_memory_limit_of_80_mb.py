"""S5: With a `statement_memory_limit` of 72 or 80 MB, a load of 50 MB fails with 53200, and is not staged.

Promise: D304 (a load may be of any size). docs/sql/bulk-loads.md allows 53200 only "with a limit of 64 MB or less".
Cause, by reading: `Stage::push` (crates/sql/ddl/src/stage.rs) sends nothing until it holds `buffer_bytes`, which is 32 MiB whatever the statement's limit is.
Seen every time, with no fault. With CONTROL=1 the limit is 128 MB.
"""
from rig import *

with cluster() as c:
    a = Session(c.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, notes text)", f"SET statement_memory_limit = '{128 if os.environ.get('CONTROL') else 80}MB'")
    expect(a("INSERT INTO seats SELECT n, repeat('x', 1000) FROM generate_series(1, 50000) n"), 50_000)
