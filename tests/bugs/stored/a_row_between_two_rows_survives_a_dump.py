"""S5: a view is refused with 0A000 if the BETWEEN of a row reads a literal as a date and as text.

This describes commit 60753cf3. In each of its forms, the view must answer as its query does, and so must a restored copy.
"""
from rig import *
from _dump import restored

FORMS = [f"{row} {between} (day, 1) AND ROW(label, 5)"
         for row in ["('01/02/2020', 1)", "ROW('01/02/2020', (1 BETWEEN 0 AND 2)::int)"]
         for between in ["BETWEEN", "NOT BETWEEN", "BETWEEN SYMMETRIC", "NOT BETWEEN SYMMETRIC"]]
QUERY = f"SELECT id, {', '.join(f'{form} AS c{place}' for place, form in enumerate(FORMS))} FROM t ORDER BY id"

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t (id int, day date, label text)",
             "INSERT INTO t VALUES (1, '2020-01-01', '9'), (2, '2020-01-15', '9'), (3, '2020-01-15', '0'), (4, NULL, '9')")
    wanted = one.rows(QUERY)
    expect(one(f"CREATE VIEW v AS {QUERY}"), -1)
    copy, errors = restored(s.url)
    one.must("SET DateStyle = 'ISO, DMY'")
    copy.must("SET DateStyle = 'ISO, DMY'")
    expect_all(("the view", one.rows("TABLE v"), wanted), ("the errors of the restore", errors, []), ("the copy", copy.rows("TABLE v"), wanted))
