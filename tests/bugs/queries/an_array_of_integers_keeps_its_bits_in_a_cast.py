"""S2: ARRAY[5]::bit(3)[] is {100} instead of {101}: each integer keeps only its last bit.

Seen on 4f9b8974. On 9ae50b90 it is right only in the outputs and keys of a query with GROUP BY.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (i int, list int[])", "INSERT INTO t VALUES (5, '{2}')", "CREATE DOMAIN masks AS bit(3)[]")
    expect_all(*((text, a(text), wanted) for value, wanted in [
        ("ARRAY[5, 2]::bit(3)[]", "{101,010}"),
        ("ARRAY[i, NULL]::bit(3)[]", "{101,NULL}"),
        ("ARRAY[[i::bigint], [1]]::bit(4)[]", "{{0101},{0001}}"),
        ("ARRAY[list]::bit(3)[]", "{{010}}"),
        ("ARRAY[i]::masks", "{101}"),
        ("ARRAY['1', B'1011']::bit(3)[]", "{100,101}"),
        ("ARRAY[]::bit(3)[]", "{}"),
    ] for text in [f"SELECT ({value})::text FROM t", f"SELECT ({value})::text FROM t GROUP BY i, list", f"SELECT max({value})::text FROM t GROUP BY i"]))
