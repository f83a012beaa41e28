"""S5: `SET (a, b) = ROW(v.*, DEFAULT)` fails with 42601. Name the columns of `v` instead.

Seen on 255b9289. A row with a star is bound as one expression, in which `DEFAULT` means nothing.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (a int, b int DEFAULT 7)", "INSERT INTO seats VALUES (1, 1)")
    expect(a.rows("UPDATE seats SET (a, b) = ROW(v.*, DEFAULT) FROM (VALUES (2)) v (n) RETURNING a, b"), [(2, 7)])
