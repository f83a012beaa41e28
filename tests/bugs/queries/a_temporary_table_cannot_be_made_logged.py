"""S5: `SET LOGGED` succeeds on a temporary table, which still ends with its session.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TEMPORARY TABLE passing (id int)", "CREATE TABLE lasting (id int)")
    expect_all(*((f"{table} {how}", a(f"ALTER TABLE {table} SET {how}"), wanted)
                 for table, wanted in [("passing", "42P16"), ("lasting", -1)] for how in ["UNLOGGED", "LOGGED"]))
