"""S4: a role with no grant takes a small gateway past --gateway-memory, with connections that do nothing.

Seen on 782cca0b. Those that are in must go on working when further ones are refused, and other roles must get in.
"""
# Slow set: takes long.
import resource

from rig import *
from _roles import *

LIMIT, CROWD = 256, 16_000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, crowd = c.pids("gateway")[0], []
    Session(c.url).must("CREATE USER eve", "CREATE USER shop")
    with contextlib.suppress(psycopg.OperationalError):
        while len(crowd) < CROWD:
            crowd.append(log_in(c.url, "eve"))
    expect_all(("the queries of those that are in", {eve("SELECT 1") for eve in crowd}, {1}),
               (f"whether the gateway's {peak_megabytes(gateway)} MB are within its limit", peak_megabytes(gateway) <= LIMIT, True),
               ("another role's query", log_in(c.url, "shop")("SELECT 1"), 1))
    print(len(crowd), "connections took", peak_megabytes(gateway), "MB")
