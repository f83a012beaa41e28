"""S5: a role with no grant fails the commit of a migration with 40001, by making an index on a temporary table whose expression names what is being changed.

Seen on 782cca0b.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + {}'".format

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", FUNCTION(1))
    eve = log_in(s.url, "eve")
    eve.must("CREATE TEMP TABLE bait (n int)")
    admin.must("BEGIN", FUNCTION(2))
    bait = eve.waiting("CREATE INDEX ON bait (fee(n))")
    with contextlib.suppress(TimeoutError):
        bait.result(5)
    expect(admin("COMMIT"), -1, what="the migration's commit")
