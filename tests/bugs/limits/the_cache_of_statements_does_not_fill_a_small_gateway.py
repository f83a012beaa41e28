"""S4: statements that all differ fill a small gateway's caches, and a role with many connections then gets 53200 for good.

Seen on 40bcdb7c. Each thread kept up to 32 MB of them, whatever the limit. On 782cca0b the gateway passed its limit instead.
"""
# Slow set: takes long.
from rig import *
from _roles import *

LIMIT = 256

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    Session(c.url).must("CREATE USER shop")
    shops = log_in_many(c.url, "shop", 1500)
    answers = {shop(f"SELECT 1 AS n{turn}_{place}, a + b, c + d, e IS NULL FROM (SELECT 1 a, 1 b, 1 c, 1 d, 1 e) t")
               for turn in range(16) for place, shop in enumerate(shops)}
    peak = peak_megabytes(c.pids("gateway")[0])
    expect_all(("the answers", answers, {1}), (f"whether {peak} MB are within the limit", peak <= LIMIT, True))
