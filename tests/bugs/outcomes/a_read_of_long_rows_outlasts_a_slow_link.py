"""S5: the time that a scan's long rows need on a slow link must not add up to a timeout.

The first fix of `a_read_of_a_few_long_rows_ends_within_two_seconds` failed it with 40001 each time.
It still fails now and then, by the open bug of `a_long_row_crosses_a_slow_link_once`.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             *(f"INSERT INTO letters SELECT 1, {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 50000)" for id in range(12)))
    limit_network(40)
    expect(one("SELECT max(length(body)) FROM letters WHERE random() < 2"), 1600000)
