"""S5: a read of long rows got 40001 if its link became slow after most of them had come, although their bytes never stopped arriving.

The second fix of `a_read_of_a_few_long_rows_ends_within_two_seconds` judged each page by the pace of the others.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

QUERY = """SELECT (SELECT max(length(body)) FROM letters WHERE box = 1 AND id < rows AND random() < 2), pg_sleep(pause)
           FROM (VALUES (15, 3), (12, 0)) rounds (rows, pause)"""

in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             *(f"INSERT INTO letters SELECT 1, {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 30000)" for id in range(15)))
    read = meanwhile(one.rows, QUERY)
    time.sleep(2)
    limit_network(80)
    expect(read.result(), [(960000, "")] * 2)
