"""S5: `pg_tablespace_size` of a name fails with 22P02, and `pg_notification_queue_usage` is 0 while notifications wait for a listener.

Seen on 60753cf3. The first takes only an OID, and the second measures nothing.
"""
from rig import *

with server() as s:
    a, listener = Session(s.url), Session(s.url)
    listener.must("LISTEN news", "BEGIN")
    a.must("SELECT count(pg_notify('news', i::text)) FROM generate_series(1, 1000) i")
    expect_all(*((text, a(text), True) for text in ["SELECT pg_tablespace_size('pg_default') >= 0", "SELECT pg_notification_queue_usage() > 0"]))
