"""S2: An `INSERT … SELECT` that is large enough for a bulk load reports its last row's broken check, where PostgreSQL reports an earlier row's duplicate key.

Promise: D50. Nothing is stored, and the error is a real one. A load into a new table is staged at once, and one into a table in use is held back.
It holds with ON_POSTGRES=1. The loads that have no duplicate are the controls.
"""
from rig import Session, expect_all, server

ROWS = 40_000


def load(key, is_new, has_duplicate, wanted):
    a.must("DROP TABLE IF EXISTS seats", *["BEGIN"] * is_new, f"CREATE TABLE seats (id int PRIMARY KEY, place int {key}, tries int CHECK (tries < 1))",
           *["INSERT INTO seats VALUES (0, 0, 0)", "BEGIN"] * (not is_new), "SAVEPOINT before")
    answer = a(f"INSERT INTO seats SELECT g, CASE WHEN g = 9 AND {has_duplicate} THEN 8 ELSE g END, g / {ROWS} FROM generate_series(1, {ROWS}) g")
    a.must("ROLLBACK TO before", "INSERT INTO seats VALUES (1, 1, 0)", "COMMIT")
    return (key, is_new, has_duplicate), (answer, a("SELECT count(*) FROM seats WHERE id > 0")), (wanted, 1)


with server() as s:
    a = Session(s.url)
    expect_all(*(load(key, is_new, has_duplicate, wanted) for is_new in (True, False)
                 for key, has_duplicate, wanted in (("UNIQUE", True, "23505"), ("UNIQUE", False, "23514"), ("UNIQUE DEFERRABLE", True, "23514"))))
