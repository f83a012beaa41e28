"""S5: a storage parameter that is a real in base 16 is rejected, and some are kept that PostgreSQL cannot restore.

Seen on 1a732625. Those had a blank from beyond ASCII, were too small for a real, or were integers with no digit before their point.
"""
from rig import *

CASES = [("autovacuum_vacuum_scale_factor", -1, ["0x1", "0X1P-2", " +0x.8 ", "0x1.8p1", "0x64", "0x1.", "-0x0", "0x0p9999", "0e-999", ".5", "+.5", "\t5e-1\v", "010"]),
         ("autovacuum_vacuum_scale_factor", "22023", ["0x", "0x.", "0x1p", "0xp1", "0x1p1.5", "0x65", "-0x1", "0x+1", "+-0", "0x1.2.3", "0x1p-9999", "1e-999",
                                                      "1e-310", "inf", "nan", "", "\u00a00.5"]),
         ("fillfactor", -1, ["0x50.0", "0x5.0p4", ".8e2", "80."]),
         ("fillfactor", "22023", ["0x5p4", "0x.5p8", "+.8e2", " .8e2", "80\u2003"])]

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int)")
    expect_all(*((f"{name} = {value!r}", a(f"ALTER TABLE t SET ({name} = '{value}')"), wanted) for name, wanted, values in CASES for value in values))
