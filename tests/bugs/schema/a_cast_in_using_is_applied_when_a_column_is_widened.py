"""S2: ALTER COLUMN … TYPE … USING column::narrower reports success and changes no value, if the new type is no smaller than the old.

crates/sql/executor/src/ddl/alter.rs, `change_type`: `is_widened` is true for any one `Op::Cast` of the column, provided that
`holds_every_value(new, old)`. It takes the user's own cast, which rounds or cuts, for the cast to the new type. It should hold
only without USING, or if the cast's modifier is the new column's.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, code varchar(20), price numeric(10, 4), at timestamp)",
           "INSERT INTO t VALUES (1, 'abcdefgh', 1.2345, '2020-01-01 00:00:00.7')",
           "ALTER TABLE t ALTER code TYPE varchar USING code::varchar(3)",
           "ALTER TABLE t ALTER price TYPE numeric USING price::numeric(10, 2)",
           "ALTER TABLE t ALTER at TYPE timestamp USING at::timestamp(0)")
    expect_all(("varchar", a("SELECT code FROM t"), "abc"),
               ("numeric", a("SELECT price::text FROM t"), "1.23"),
               ("timestamp", a("SELECT at::text FROM t"), "2020-01-01 00:00:01"))
