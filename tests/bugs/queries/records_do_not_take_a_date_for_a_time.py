"""S2: where anonymous records of unlike shapes are matched, a later field's date can equal a time or another day's timestamp, and one enum's label another's. PostgreSQL fails with 42804.

Seen on 60753cf3. `Field::comparand` (crates/sql/types/src/value.rs) tells integers apart by their type's category, which these share.

Fix: compare the types themselves, for dates, times and enums.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t AS SELECT 1 AS n", "CREATE TYPE size AS ENUM ('small'); CREATE TYPE colour AS ENUM ('red')")
    pairs = [("date '2000-01-01'", "time '00:00'"), ("date '2000-01-02'", "timestamp '2000-01-01 00:00:00.000001'"), ("size 'small'", "colour 'red'")]
    expect_all(*((f"{left} and {right}", one(f"SELECT count(*) FROM (SELECT ROW(n, {left}) FROM t UNION SELECT ROW(n, {right}) FROM t) s"), "42804", "0A000", 2)
                 for left, right in pairs))
