"""S5: FOR UPDATE is accepted on the nullable side of an outer join, which PostgreSQL refuses because there may be no row to lock.

Seen on 7a86f31.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE seats (id int PRIMARY KEY)", "CREATE TABLE holds (seat int PRIMARY KEY)", "INSERT INTO seats VALUES (1)")
    expect(one("SELECT id FROM seats LEFT JOIN holds ON seat = id FOR UPDATE"), "0A000")
