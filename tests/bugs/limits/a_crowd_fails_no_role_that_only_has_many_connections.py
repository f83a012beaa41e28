"""S4: when one role fills a gateway, the small statements of another fail with 53200, if that has thousands of idle connections.

Seen on 40bcdb7c. The connections themselves, and what their last statements had freed, counted as held.
"""
# Slow set: takes long.
from rig import *
from _roles import *

with cluster(gateways=1, gateway_memory=256) as c:
    Session(c.url).must("CREATE USER eve", "CREATE USER shop", "CREATE TABLE t (id int PRIMARY KEY)", "GRANT ALL ON t TO shop")
    shops = log_in_many(c.url, "shop", 4000)
    crowd = log_in_many(c.url, "eve", 1200)
    fill_gateway(crowd)
    answers = {shop(f"INSERT INTO t VALUES ({number})") for number, shop in enumerate(shops)}
    expect_all(("the other role's inserts", answers, {1}), ("its rows", shops[0]("SELECT count(*) FROM t"), 4000))
