"""S5: a transaction that writes nothing gets 40001 when it locks rows, if a row that it has read has changed, and if it has stayed open through over 25,000 changes to that table and then a `ledgerline scale`.

A checker hands over only its newest changes key by key, and the older by table and bucket: see journal/bugs/a-late-lock-failed-for-what-else-was-read.md.
To hand over all 900,000 would take tens of megabytes at each move of a seat, which would have to be sent over many turns.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import time

from rig import *

with cluster(checkers=2) as c:
    late, other = Session(c.urls[0]), Session(c.urls[0])
    late.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 200); CREATE TABLE news (id int)")
    late.must("BEGIN", "SELECT FROM news")
    other.must("INSERT INTO news VALUES (1)", *(f"INSERT INTO jobs SELECT generate_series({n}, {n + 4999})" for n in range(5000, 125_000, 5000)))
    time.sleep(2)
    assert c.do("scale", "--checkers=3").returncode == 0
    expect_all(("a late lock", [late("SELECT id FROM jobs WHERE id <= 200 ORDER BY id FOR UPDATE"), late("COMMIT")], [1, -1]))
