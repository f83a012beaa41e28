"""S1: RENAME COLUMN also renames a composite's field of that name in checks and indexes, which then use another field.

The index returns the wrong rows, and the CHECK admits what it should refuse. If there is no field of the new name, the rename
fails with 42703. crates/sql/parser/src/lib.rs, `rename_column`, takes any word after a dot for the column, and so also the
field in `(address).zip`. A domain's `(VALUE).value` is mangled in the same way by `copy_domain_checks`. Rename the `ColumnRef`
nodes of the parsed tree instead of tokens.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("SET enable_seqscan = off", "CREATE TYPE place AS (zip int, code int)",
           "CREATE TABLE t (id int PRIMARY KEY, address place CHECK ((address).zip > 0), zip int)",
           "CREATE INDEX ON t (((address).zip))", "INSERT INTO t VALUES (1, ROW(10, 20), 0)")
    expect(a("ALTER TABLE t RENAME zip TO code"), -1, "0A000", what="the rename")
    expect_all(("rows whose field code is 20", a("SELECT count(*) FROM t WHERE (address).code = 20"), 1),
               ("rows whose field code is 10", a("SELECT count(*) FROM t WHERE (address).code = 10"), 0),
               ("a row that breaks the check", a("INSERT INTO t VALUES (2, ROW(-1, 1), 0)"), "23514"))
