"""S2: `statement_timestamp()` advances between the statements of one query string, so the second does not find the row that the first has stamped.

Promise: D50 (lead L10). In PostgreSQL it is the time at which the client's message arrived.
Cause (a guess): the session sets `statement_time` for each statement, and not for each message.
Seen in every run. It holds with ON_POSTGRES=1, and for `now()`.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TABLE t (at timestamptz)")
    expect_all(*[(clock, client(f"INSERT INTO t VALUES ({clock}); SELECT pg_sleep(0.02); SELECT count(*) FROM t WHERE at = {clock}"), 1)
                 for clock in ["now()", "statement_timestamp()"]])
