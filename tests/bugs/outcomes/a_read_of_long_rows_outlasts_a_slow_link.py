"""S5: a scan of twelve long rows is a short read, with 2 s in all. The time that its rows need on a slow link must not count against those.

The first fix of `a_read_of_a_few_long_rows_ends_within_two_seconds` failed it with 40001.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             *(f"INSERT INTO letters SELECT 1, {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 50000)" for id in range(12)))
    # The rows must have reached storage, or the read would rightly time out behind them.
    time.sleep(2)
    limit_network(40)
    expect(one("SELECT max(length(body)) FROM letters WHERE random() < 2"), 1600000)
