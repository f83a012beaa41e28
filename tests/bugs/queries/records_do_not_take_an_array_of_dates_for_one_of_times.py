"""S2: where anonymous records of unlike shapes are matched, a later field's array of dates can equal an array of times. PostgreSQL fails with 42804.

Seen on 60753cf3. `Field::comparand` (crates/sql/types/src/value.rs) looks at the type only of a field that is itself an integer, and not at that of an array's elements.

Fix: tell arrays apart by their elements' type in the same way.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t AS SELECT 1 AS n")
    dates, times = "SELECT ROW(n, ARRAY[date '2000-01-01']) FROM t", "SELECT ROW(n, ARRAY[time '00:00']) FROM t"
    expect(one(f"SELECT count(*) FROM ({dates} UNION {times}) s"), "42804", "0A000", 2)
