"""S2: a unique index from a backup of 0.3 admits duplicates if it depends on the time zone and is written from two.

This describes commit 00fd20b8. Each writer computed keys in its own zone. It could store the very value that another row had, and
even took a living row's entry for a left-over one and removed it.
"""
from rig import *
from _in_tokyo import restored

DUPLICATES = [
    "INSERT INTO closings VALUES (10, '2020-01-02 05:00+09')",
    "INSERT INTO closings VALUES (11, '2020-01-06 19:00+09')",
    "UPDATE closings SET at = '2020-01-02 06:00+09' WHERE id = 2",
    "INSERT INTO closings VALUES (12, '2020-01-02 05:00+09') ON CONFLICT DO NOTHING",
    "INSERT INTO closings SELECT n, '2020-01-02 05:00+09'::timestamptz + (n - 100) * interval '10 days' FROM generate_series(100, 10000) n",
    "INSERT INTO prizes VALUES (1, '2020-01-01 01:00+09')"]

with restored() as c:
    tokyo, utc = Session(c.url), Session(c.url)
    tokyo.must("SET timezone = 'Asia/Tokyo'")
    utc.must("SET timezone = 'UTC'")

    def attempts():
        for text in DUPLICATES:
            utc.must("BEGIN")
            answer = utc(text)
            utc.must("ROLLBACK")
            yield text, answer, 0, "23505", "55000"

    expect_all(*attempts())
    expect_all(
        ("a day from Tokyo", tokyo("INSERT INTO closings VALUES (3, '2020-02-02 05:00')"), 1),
        ("a prize from Tokyo", tokyo("INSERT INTO prizes VALUES (2, '2020-01-01 05:00')"), 1),
        *attempts(),
        ("a free day from UTC", utc("INSERT INTO closings VALUES (4, '2020-02-01 05:00+09')"), 1),
        ("the same from Tokyo", tokyo("INSERT INTO closings VALUES (5, '2020-02-01 23:00')"), "23505"),
        ("a free prize from UTC", utc("INSERT INTO prizes VALUES (3, '2020-01-01 05:00+09')"), 1),
        ("the same from Tokyo", tokyo("INSERT INTO prizes VALUES (3, '2020-01-01 23:00')"), "23505"))
