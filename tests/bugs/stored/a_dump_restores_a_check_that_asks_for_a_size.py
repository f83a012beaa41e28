"""S5: a dump must restore a check that calls `pg_notification_queue_usage` or `pg_tablespace_size`, which earlier releases took."""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("SELECT set_config('search_path', '', false)")
    expect(a("CREATE TABLE public.seats (n int, CHECK (pg_notification_queue_usage() < 1), CHECK (pg_tablespace_size(1663) >= 0))"), -1)
    a.must("RESET search_path")
    expect(a("INSERT INTO seats VALUES (1)"), 1)
