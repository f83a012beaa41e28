"""S5: a valid query gets 42803 if it groups by the right side's column of USING where only the left side's needs a cast, or by a cast to its column's own length.

Seen on eaac8eb4.
"""
from rig import *

JOIN = "FROM bids b JOIN asks a"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE bids (id int, code varchar(3), price numeric(5, 2))", "INSERT INTO bids VALUES (1, 'ab', 1.25), (1, 'ac', 1.31)",
           "CREATE TABLE asks (id bigint PRIMARY KEY, code varchar, note text)", "INSERT INTO asks VALUES (1, 'ab', 'x')")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        (f"CREATE VIEW counts AS SELECT id, count(*) {JOIN} USING (id) GROUP BY a.id", -1),
        ("TABLE counts", [(1, 2)]),
        (f"SELECT a.id, note {JOIN} USING (id) GROUP BY id", [(1, "x")]),
        (f"SELECT code {JOIN} USING (code) GROUP BY a.code", [("ab",)]),
        (f"SELECT DISTINCT code {JOIN} USING (code) ORDER BY a.code", [("ab",)]),
        (f"SELECT price {JOIN} USING (id) GROUP BY id", "42803"),
        ("SELECT code FROM bids GROUP BY code::varchar(3) ORDER BY 1", [("ab",), ("ac",)]),
        ("SELECT price::text FROM bids GROUP BY price::numeric(5, 2) ORDER BY 1", [("1.25",), ("1.31",)]),
        ("SELECT code::varchar(1), count(*) FROM bids GROUP BY 1", [("a", 2)]),
        ("SELECT price FROM bids GROUP BY price::numeric(5, 1)", "42803"),
    ]))
