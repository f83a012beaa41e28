"""S4: a role with no grant takes a gateway past --gateway-memory, with listeners that stay in a transaction while it sends them notifications.

Seen on 18dfe327. Each listener could have 64 MB unread, which counted for no session.
"""
# Slow set: takes long.
from rig import *
from _roles import *

LIMIT, CROWD = 512, 20

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE USER shop")
    shop, sender, crowd = log_in(c.url, "shop"), log_in(c.url, "eve"), [log_in(c.url, "eve") for _ in range(CROWD)]
    heard = []
    shop.connection.add_notify_handler(lambda notification: heard.append(notification.payload))
    shop.must("LISTEN sold", "BEGIN")
    sender.must("NOTIFY sold, 'a seat'")
    for number, eve in enumerate(crowd):
        eve.must(f"LISTEN c{number}", "BEGIN")
        for _ in range(500):
            sender(f"SELECT count(pg_notify('c{number}', repeat('x', 7900) || g)) FROM generate_series(1, 12) g")
    expect_all((f"whether the gateway's {peak_megabytes(gateway)} MB are within its limit", peak_megabytes(gateway) <= LIMIT, True),
               ("the commit of a listener with little unread", shop("COMMIT"), -1), ("what it has heard", heard, ["a seat"]))
