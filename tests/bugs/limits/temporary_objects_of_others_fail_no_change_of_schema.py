"""S5: a change of schema fails with 40001, "privileges were revoked", when another session's temporary table goes or is closed to the public.

A role with no grant can so fail the migrations of all but superusers, and a role's own sessions fail each other by ending.
"""
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE USER shop", "CREATE SCHEMA shop AUTHORIZATION shop")
    shop, eve, leaving = log_in(s.url, "shop"), log_in(s.url, "eve"), log_in(s.url, "shop")

    def create_after(event):
        shop.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM pg_class")
        event()
        answer = shop("CREATE TABLE orders ()")
        shop.must("ROLLBACK")
        return answer

    def leave():
        leaving.connection.close()
        while admin("SELECT count(*) FROM pg_class WHERE relname = 'basket'"):
            time.sleep(0.1)

    eve.must("CREATE TEMP TABLE bait ()", "GRANT SELECT ON bait TO PUBLIC")
    leaving.must("CREATE TEMP TABLE basket ()")
    expect_all(("after another role's REVOKE", create_after(lambda: eve.must("REVOKE SELECT ON bait FROM PUBLIC")), -1),
               ("after the end of another session", create_after(leave), -1))
