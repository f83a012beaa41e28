"""S1: Widening a column (integer to bigint, real to double precision) leaves its expression indexes and CHECKs as they were.

Queries then miss rows, a unique index admits duplicates, and after a DELETE scans fail with XX001.
crates/sql/executor/src/ddl/alter.rs, `change_type`: if the stored values stay the same (`is_unchanged`), there is no task at all.
But expressions are kept as text and bound again under the new type, where they may give other values. Every index with an
expression or a predicate that reads the column must be filled anew, and every CHECK that reads it validated again.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("SET enable_seqscan = off",
           "CREATE TABLE prices (id int PRIMARY KEY, net real, rate real)", "CREATE INDEX ON prices ((net * rate))",
           "INSERT INTO prices VALUES (1, 0.1, 0.3)",
           "CREATE TABLE tokens (id int PRIMARY KEY, hash int)", "CREATE UNIQUE INDEX ON tokens (to_hex(hash))",
           "INSERT INTO tokens VALUES (1, -5), (2, -6)",
           "CREATE TABLE flags (id int PRIMARY KEY, bits int CHECK (bits << 31 < 0))", "INSERT INTO flags VALUES (1, 1)")
    for change in "prices ALTER net TYPE float8", "tokens ALTER hash TYPE bigint":
        if a(f"ALTER TABLE {change}") == "0A000":
            sys.exit(0)
    expect_all(
        ("a row by its index", a("SELECT count(*) FROM prices WHERE net * rate = 0.1::real::float8 * 0.3::real"), 1),
        ("a duplicate", a("INSERT INTO tokens VALUES (3, -5)"), "23505"),
        ("a delete", a("DELETE FROM tokens WHERE id = 2"), 1),
        ("a scan after it", a("SELECT min(hash) FROM tokens WHERE to_hex(hash) > '0'"), -5),
        ("a CHECK that the row would break", a("ALTER TABLE flags ALTER bits TYPE bigint"), "23514", "0A000"))
