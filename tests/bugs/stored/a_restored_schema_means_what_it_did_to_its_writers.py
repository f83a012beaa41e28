"""S1: after a backup of 0.3 is restored, a unique index that was written outside UTC admits duplicates and finds deleted rows.

This describes commit 943ae0f. The conversion of stored SQL took UTC for the author's time zone, and 1970 for the present, whereas the entries
in the backup had been computed under their writers' settings. It also left a view broken whose `*` had gained a column.
"""
from rig import *
from _in_tokyo import restored

with restored() as c:
    s = Session(c.url)
    s.must("SET timezone = 'Asia/Tokyo'", "DELETE FROM closings WHERE id = 1", "DELETE FROM prizes")
    expect_all(
        ("a deleted row", s.rows("SELECT id FROM closings WHERE day_of(at) = '2020-01-02'"), []),
        ("a day that is free again", s("INSERT INTO closings VALUES (3, '2020-01-02 12:00')"), 1),
        ("a day that is taken", s("INSERT INTO closings VALUES (4, '2020-01-06 06:00')"), "23505"),
        ("a prize that is free again", s("INSERT INTO prizes VALUES (1, '2020-01-01 12:00')"), 1),
        ("a default from now on", s("INSERT INTO prizes (fan) VALUES (2) RETURNING lower(valid) > '2020-01-01'"), True),
        ("a view of a row type", s("SELECT id FROM blank"), 1))
