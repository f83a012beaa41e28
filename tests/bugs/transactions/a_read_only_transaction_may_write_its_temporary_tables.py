"""S5: a READ ONLY transaction gets 25006 for a write to its session's temporary table, which PostgreSQL allows.

Promise: D50.
Cause: `check_program` and `check_writable` (crates/sql/context/src/context.rs) make no exception for temporary tables or sequences.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TEMP TABLE wanted (id serial, note text)", "INSERT INTO wanted DEFAULT VALUES", "SET default_transaction_read_only = on")
    expect_all(*[(text, client(text), 1, "0A000") for text in [
        "UPDATE wanted SET note = 'x'", "DELETE FROM wanted", "INSERT INTO wanted DEFAULT VALUES"]])
