"""S3: a function in `public` that is named `pg_database_size` runs in place of the built-in one, with its caller's rights."""
from rig import *

with server() as s:
    a = Session(s.url)
    calls = {"pg_database_size(name)": "pg_database_size(current_database())", "pg_tablespace_size(name)": "pg_tablespace_size('pg_default')",
             "pg_tablespace_size(oid)": "pg_tablespace_size(1663)", "pg_notification_queue_usage()": "pg_notification_queue_usage()"}
    a.must(*(f"CREATE FUNCTION {signature} RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint'" for signature in calls))
    expect_all(*((call, a(f"SELECT {call} >= 0"), True) for call in calls.values()))
