"""S2: small answers that the documents admit to differ from PostgreSQL's, silently. Each should be PostgreSQL's, or 0A000.

Sources: docs/sql.md (Prepared statements, Collations, Queries and writes, Schema), docs/routines.md, and journal/what-a-value-forgets.md.
The causes are separate. Records are compared without their fields' types, and jsonb's strings without the database's collation (crates/sql/types).
A prepared statement keeps its first time zone (crates/sql/session). The catalogs are in crates/sql/executor/src/system.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE english LOCALE_PROVIDER icu ICU_LOCALE 'en' TEMPLATE template0")
    a = Session(s.url, dbname="english")
    a.must("CREATE TABLE t (id int); INSERT INTO t VALUES (1)", "CREATE VIEW v AS TABLE t",
           "CREATE FUNCTION all_t() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
           "SET timezone = 'UTC'; PREPARE p AS SELECT extract(epoch FROM '2020-01-01'::timestamptz)::bigint FROM t",
           "SET timezone = 'Asia/Tokyo'; ALTER TABLE t ADD other int")
    expect_all(*((what, a(text), wanted, "0A000") for what, text, wanted in [
        ("a number equals a date, within records", "SELECT x = y FROM (SELECT ROW(0) x, ROW(date '2000-01-01') y OFFSET 0) s", "42804"),
        ("UNION takes them for one row", "SELECT count(*) FROM (SELECT ROW(0) UNION SELECT ROW(date '2000-01-01')) s", "42804"),
        ("strings in jsonb", """SELECT '"a"'::jsonb < '"B"'""", True),
        ("a literal of a statement that is planned again", "EXECUTE p", 1577804400),
        ("an updatable view", "SELECT is_updatable FROM information_schema.views WHERE table_name = 'v'", "YES"),
        ("a function's result type", "SELECT prorettype::regtype::text FROM pg_proc WHERE proname = 'all_t'", "t"),
        ("a column of two collations", """CREATE TABLE m AS SELECT x || y FROM (SELECT 'a' COLLATE "C" x, 'b' COLLATE "en-x-icu" y) s""", "42P22"),
    ]))
