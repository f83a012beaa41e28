"""S2: `format_type` calls `bpchar[]` `character[]` and `"bit"` `bit`, which are read back with a length of one. So an import stops, and a dump cuts values.

This describes commit 5f342bb. `describe_type` in crates/sql/executor/src/system/inquiries.rs makes the exception only for `bpchar` itself.
"""
from rig import *

TYPES = ["bpchar", "bpchar[]", '"bit"', '"bit"[]', "character(1)[]", "bit(1)", "bit varying"]

with server() as c:
    s = Session(c.url)
    s.must(f"CREATE TABLE t ({', '.join(f'c{place} {name}' for place, name in enumerate(TYPES))})")
    names = s.rows("SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum")
    expect([name for name, in names], TYPES, what="the columns' types")
