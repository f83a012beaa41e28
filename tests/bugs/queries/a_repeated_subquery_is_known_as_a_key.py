"""S5: a query is rejected if it repeats a subquery that is a key: within a larger output of GROUP BY (42803), or in the ORDER BY of an aggregate with DISTINCT (42P10). PostgreSQL runs both.

Seen on 782cca0b and b3283837. A subquery is known by its text only where it is a whole key of its query or of a window.
"""
from rig import *

SOLD = "(n IN (SELECT 1))"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        (f"SELECT NOT {SOLD} FROM seats GROUP BY {SOLD}", False),
        (f"SELECT array_agg(DISTINCT {SOLD} ORDER BY {SOLD}) FROM seats", [True]),
    ]))
