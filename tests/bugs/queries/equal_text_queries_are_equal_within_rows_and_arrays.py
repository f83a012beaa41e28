"""S2: two rows or two arrays are unequal if their `tsquery` values differ only in weights or prefixes. PostgreSQL calls them equal.

Promise: D50.
Cause: rows and arrays are compared by the bytes of their values. `bind/text_query.rs` covers only queries that stand alone, and the grouping of arrays.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE searches AS SELECT 'jazz'::tsquery AS query UNION ALL SELECT 'jazz:A'")
    expect_all(("arrays", session("SELECT count(*) FROM searches WHERE ARRAY[query] = '{jazz}'"), 2),
               ("rows", session("SELECT count(DISTINCT searches) FROM searches"), 1))
