"""S5: a role with no grant fails `CREATE OR REPLACE FUNCTION`, by an index that calls the function on a temporary table of her own. It gets 23505 for as long as her rows would clash under the new body, and 40001 if she writes the table meanwhile.

Seen on 782cca0b.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'".format

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", FUNCTION("$1"))
    eve = log_in(s.url, "eve")
    eve.must("CREATE TEMP TABLE bait (n int)", "INSERT INTO bait VALUES (1), (2)", "CREATE UNIQUE INDEX ON bait (fee(n))")
    clash = admin(FUNCTION("$1 / 10"))
    admin.must("BEGIN", FUNCTION("$1 + 100"))
    write = eve.waiting("INSERT INTO bait VALUES (5)")
    with contextlib.suppress(TimeoutError):
        write.result(5)
    expect_all(("a body under which her rows clash", clash, -1), ("a commit after her write", admin("COMMIT"), -1))
