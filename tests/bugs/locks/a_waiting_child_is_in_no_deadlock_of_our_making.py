"""S5: under PostgreSQL's READ COMMITTED, children that waited for one parent kept their turns at later ones, and so a rival that locked those got into a deadlock.

Seen on 8e3e0cce. What a refused request had been granted by other checkers was kept, and a deferred key took its parents in the order of their values.
"""
from rig import *
from _scenes import blocked, read_committed

CASES = [(table, "SELECT generate_series(1, 40)", f"id = {held}", f"id > {held}") for table in ("children", "later") for held in (3, 4, 5)]
CASES += [(table, "VALUES (2), (1)", "id = 2", "id = 1") for table in ("children", "later")]
CASES += [("children", "VALUES (NULL, 2), (1, NULL)", "id = 2", "id = 1")]


def errors(table, rows, first, second):
    a.must("BEGIN", f"SELECT FROM parents WHERE {first} FOR UPDATE")
    b.must("BEGIN")
    added = blocked(b, f"INSERT INTO {table} {rows}; SET CONSTRAINTS ALL IMMEDIATE", watcher)
    answers = [a(f"SELECT FROM parents WHERE {second} FOR UPDATE"), a("COMMIT"), added.result(30), b("COMMIT")]
    return [answer for answer in answers if isinstance(answer, str)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE)", "INSERT INTO parents SELECT n, n FROM generate_series(1, 40) n",
           "CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code))",
           "CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED)")
    expect_all(*((case, errors(*case), []) for case in CASES))
