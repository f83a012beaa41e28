"""S2: a binary COPY FROM succeeds and silently drops all that follows the first trailer, so of two dumps that are sent together only the first is loaded.

PostgreSQL fails with 22P04, "received copy data after EOF marker".
Promise: D246 and D50.
Cause: `feed` and `take_row` (crates/sql/bulk/src/copy/format/decoder.rs) ignore all data once `saw_end` is set, which is right only for text and CSV.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, data = Session(s.url), b""
    client.must("CREATE TABLE seats (id int)")
    for first in 1, 4:
        with client.connection.cursor().copy(f"COPY (SELECT generate_series({first}, {first + 2})) TO STDOUT (FORMAT binary)") as dump:
            data += b"".join(dump)
    try:
        with client.connection.cursor().copy("COPY seats FROM STDIN (FORMAT binary)") as load:
            load.write(data)
        wanted = 6
    except psycopg.errors.BadCopyFileFormat:
        wanted = 0
    expect(client("SELECT count(*) FROM seats"), wanted, what="the rows")
