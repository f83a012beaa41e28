"""S2: an inner join always shows the left side's column of USING. PostgreSQL shows the right side's if only the left side's needs a cast, which gives a number another scale.

Seen on 782cca0b.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE bids (n int, price numeric(5, 2), code char(3), id int)", "INSERT INTO bids VALUES (1, 1, 'a', 1)",
           "CREATE TABLE asks (n numeric, price numeric, code bpchar, id bigint)", "INSERT INTO asks VALUES (1.0, 1.0, 'a', 1)")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        ("SELECT n::text, price::text, code FROM bids NATURAL JOIN asks", [("1.0", "1.0", "a")]),
        ("SELECT n::text, price::text, code FROM asks NATURAL JOIN bids", [("1.0", "1.0", "a")]),
        ("SELECT n::text, price::text, code FROM bids NATURAL LEFT JOIN asks", [("1", "1.00", "a  ")]),
        ("SELECT id FROM bids JOIN asks USING (id) GROUP BY ROLLUP (bids.id, asks.id) ORDER BY 1", [(1,), (None,), (None,)]),
    ]))
