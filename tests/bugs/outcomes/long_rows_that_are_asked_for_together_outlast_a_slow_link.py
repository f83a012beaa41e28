"""S5: a query that asked for several long rows at once got 40001 on a slow link, although their bytes never stopped arriving.

Its lookups queue behind each other, so each was asked of all three replicas, and the last ones ran out of time. Seen on 4f9b8974.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

ROWS, BYTES = 6, 1600000
QUERIES = ["SELECT max(length(body)) FROM letters WHERE random() < 2",
           f"SELECT max(length(body)) FROM letters WHERE id IN {tuple(range(ROWS))} AND random() < 2",
           f"SELECT max((SELECT length(body) FROM letters WHERE id = wanted AND random() < 2)) FROM generate_series(0, {ROWS - 1}) wanted"]

in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (id int PRIMARY KEY, body text)")
    for id in range(ROWS):
        one.must(f"INSERT INTO letters SELECT {id}, string_agg(md5(random()::text), '') FROM generate_series(1, {BYTES // 32})")
    time.sleep(2)
    limit_network(24)
    expect([one(query) for query in QUERIES], [BYTES] * len(QUERIES))
