"""S2: In a database with an ICU locale, a `name` that is no column was ordered by that locale. In PostgreSQL the type has the collation C.

Promise: D50. 0.4.0 has it too. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CASES = [("t < 'B'::name", False), ("'a'::char(3) < 'B'::name", False), ("'M' < current_schema", True), ("'Z' < current_schema::text", True),
         ("t::name < 'B'::text", True), ("t < ANY ('{B}'::name[])", False), ("t < 'B'::name COLLATE \"en-x-icu\"", True)]

with server() as s:
    Session(s.url).must("CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en' ENCODING utf8")
    session = Session(s.url, dbname="shop")
    session.must("CREATE TABLE words AS SELECT 'a'::text AS t")
    expect_all(*[(test, session(f"SELECT {test} FROM words"), wanted) for test, wanted in CASES])
