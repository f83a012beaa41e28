"""S5: a role with no grant can make another's `DROP TYPE … CASCADE` fail with 40001, by writing a temporary table whose primary key has a column of that type. To prevent that, revoke `TEMPORARY` on the database and end her session.

Seen on 782cca0b. The table loses its key, so its rows are copied to new storage (`carry_rows_over`), and the commit must fail if one was written meanwhile.
PostgreSQL makes her wait. Fix, not tried: leave the copying to her session.
"""
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE TYPE mood AS ENUM ('calm')")
    eve = log_in(s.url, "eve")
    eve.must("CREATE TEMP TABLE bait (n int, m mood, PRIMARY KEY (n, m))", "SET statement_timeout = '2s'")
    admin.must("BEGIN", "DROP TYPE mood CASCADE")
    eve("INSERT INTO bait VALUES (1, 'calm')")
    expect(admin("COMMIT"), -1, what="the migration's commit")
