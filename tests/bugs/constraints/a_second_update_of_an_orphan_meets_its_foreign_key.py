"""S5: a transaction that updates an old orphan twice under a NOT VALID foreign key commits, where PostgreSQL fails with 23503. No new orphan is made.

Promise: D50 (probably lead L5).
Cause (a guess): an unchanged key is never checked. PostgreSQL checks it if the old row was written by the same transaction.
Seen in every run. It holds with ON_POSTGRES=1, and for the first update.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY, fan int, n int)",
                "INSERT INTO orders VALUES (1, 9, 0)", "ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans NOT VALID", "BEGIN")
    expect_all(("the first update", client("UPDATE orders SET n = 1"), 1), ("the second", client("UPDATE orders SET n = 2"), "23503"))
