"""S4: one role's many sessions, each of them small, pass the gateway's memory limit, or else fail another role's small statements with 53200.

docs/limits.md promises both: the limit holds, and small statements of small sessions are never refused.
"""
from rig import *
from _roles import *

LIMIT, CROWD = 512, 300


def hold(name, rows):
    return f"DECLARE {name} CURSOR WITH HOLD FOR SELECT repeat(g::text, 200000) FROM generate_series(1, {rows}) g"


with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE USER shop")
    shop, crowd = log_in(c.url, "shop"), [log_in(c.url, "eve") for _ in range(CROWD)]
    shop.must(hold("basket", 5))
    answers = {eve(hold(f"c{number}", 1)) for eve in crowd for number in range(15)}
    expect_all(("the crowd's answers", answers, {-1, "53200"}),
               (f"whether the gateway's {peak_megabytes(gateway)} MB are within its limit", peak_megabytes(gateway) <= LIMIT, True),
               ("the statement of a session that holds 1 MB", shop("SELECT count(*) FROM generate_series(1, 1000)"), 1000))
