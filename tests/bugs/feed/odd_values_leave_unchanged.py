"""S2: a few kinds of value are changed on their way out, without any error.

- `restore --table` declares a `bpchar` without a length as `character`, which is char(1). It cuts trailing spaces, and fails for any longer
  value. `definition` in crates/operate/extract/src/restore.rs uses `Type::format`, which is meant for messages.
- `export` writes a `regclass` or `regtype` as a number, where docs/export.md promises PostgreSQL's text. `Schema` in crates/operate/extract/src/schema.rs names no objects.
- The empty `"char"` is written in binary as no byte, where PostgreSQL writes a zero. A subscriber with `binary = true` then fails at that row for good.

A fix: one for each.
"""
# Expected to fail until its bug is fixed.
import duckdb
from rig import *

with cluster() as c, scratch() as folder:
    s = Session(c.url)
    s.must("CREATE TABLE odd (padded bpchar, target regclass)", "INSERT INTO odd VALUES ('a  ', 'odd')")
    for words in [("backup", "--to", folder / "b"), ("export", "--to", folder / "e"), ("restore", "--from", folder / "b", "--table", "odd")]:
        c.do(*words).check_returncode()
    binary = s.connection.pgconn.exec_params(b"""SELECT ''::"char" """, None, result_format=1).get_value(0, 0)
    expect_all(("a restored bpchar", s("SELECT padded FROM odd_restored"), "a  "),
               ("an exported regclass", duckdb.sql(f"SELECT target FROM '{folder}/e/public/odd/*.parquet'").fetchall()[0][0], "odd", "public.odd"),
               ('an empty "char" in binary', binary, b"\0"))
