"""S5: a storage parameter such as `fillfactor = '080'` is kept, so PostgreSQL cannot restore the dump.

Seen on 4f9b8974. What was no number in base 8 or 16 was read in base 10, and a sign could come twice or after the prefix.
"""
from rig import *

RIGHT = ["80", "+80", " 0x50 ", "+0X50", "0x1e", "00120", "012.5", "1e2", ".8e2", "-1", "-0x1", "-01", "0", "0x7fffffff"]
WRONG = ["080", "080.0", "++0x50", "0x+50", "0+120", "--1", "0x", "", "-2", "-02", "0x80000000", "8_0", "nan"]

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int)")
    expect_all(*((value, a(f"ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '{value}')"), wanted)
                 for values, wanted in [(RIGHT, -1), (WRONG, "22023")] for value in values))
