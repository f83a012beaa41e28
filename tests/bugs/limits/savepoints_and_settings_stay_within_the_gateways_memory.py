"""S4: a role with no grant takes a gateway past --gateway-memory by SAVEPOINT, SET and NOTIFY, which were never refused.

Seen on 18dfe327. Each savepoint keeps the settings that were in force, so one session is enough.
"""
from rig import *
from _roles import *

LIMIT = 256

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve")
    eve = log_in(c.url, "eve")
    eve.must(*(f"SET own.s{number} = '{'x' * 200}'" for number in range(200)), "BEGIN")
    answer = -1
    while answer == -1 and peak_megabytes(gateway) < 2 * LIMIT:
        answer = eve("SAVEPOINT s; SET LOCAL own.n = 1;" * 50)
    expect_all(("the last answer", answer, "53200"), ("the rollback", eve("ROLLBACK"), -1), ("a savepoint after it", eve("BEGIN; SAVEPOINT s; COMMIT"), -1))
