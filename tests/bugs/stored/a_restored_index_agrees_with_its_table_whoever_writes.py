"""S2: after writes from two time zones, an index from a backup of 0.3 misses rows, keeps keys that no row has, and loses the entries of other rows.

This describes commit 5f342bb5. Each writer looked for a row's entry under its own zone, and believed whatever it found.
"""
from rig import *
from _in_tokyo import restored

with restored() as c:
    tokyo, utc = Session(c.url), Session(c.url)
    tokyo.must("SET timezone = 'Asia/Tokyo'")
    utc.must("SET timezone = 'UTC'")
    expect_all(
        ("a query from UTC", utc.rows("SELECT id FROM closings WHERE day_of(at) = '2020-01-01'"), [(1,)]),
        ("a row of the day before", tokyo("INSERT INTO closings VALUES (3, '2020-01-05 12:00')"), 1),
        ("a delete from UTC, where its row is on that day", utc("DELETE FROM closings WHERE id = 2"), 1),
        ("that day is still taken", tokyo("INSERT INTO closings VALUES (4, '2020-01-05 13:00')"), "23505"),
        ("an upsert of the day that was freed", tokyo("INSERT INTO closings VALUES (5, '2020-01-06 13:00') ON CONFLICT (day_of(at)) DO UPDATE SET id = 6 RETURNING id"), 5),
        ("an update from UTC", utc("UPDATE closings SET at = '2020-03-01 12:00' WHERE id = 1"), 1),
        ("the day that it has left", tokyo("INSERT INTO closings VALUES (7, '2020-01-02 13:00')"), 1),
        ("a prize that UTC has looked at first", (utc("SELECT count(*) FROM prizes"), tokyo("INSERT INTO prizes VALUES (1, '2020-01-01 02:00')"))[1], "23505"),
        ("a prize that UTC has deleted", (utc("DELETE FROM prizes"), tokyo("INSERT INTO prizes VALUES (1, '2020-01-01 02:00')"))[1], 1))
    tokyo.must("REINDEX TABLE closings", "REINDEX TABLE prizes")
    expect_all(
        ("after REINDEX, a day in Tokyo", utc("INSERT INTO closings VALUES (8, '2020-01-01 20:00')"), "23505"),
        ("and a range in Tokyo", utc("INSERT INTO prizes VALUES (1, '2019-12-31 20:00')"), "23505"),
        ("and queries use it", "closings_day_of" in str(tokyo.rows("EXPLAIN SELECT id FROM closings WHERE day_of(at) = '2020-01-02'")), True))
