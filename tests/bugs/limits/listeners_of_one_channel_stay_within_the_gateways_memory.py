"""S4: a role with no grant takes a gateway past --gateway-memory, with many listeners of one channel and very short notifications.

Seen on 255b9289. The listeners' queues were not counted, and each one's part of a notification was rounded down to nothing.
"""
# Slow set: takes long.
from rig import *
from _roles import *

LIMIT, CROWD = 512, 200

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE USER shop")
    shop, sender, crowd = log_in(c.url, "shop"), log_in(c.url, "eve"), [log_in(c.url, "eve") for _ in range(CROWD)]
    heard = []
    shop.connection.add_notify_handler(lambda notification: heard.append(notification.payload))
    shop.must("LISTEN sold", "BEGIN")
    sender.must("NOTIFY sold, 'a seat'")
    for eve in crowd:
        eve.must("LISTEN c", "BEGIN")
    for _ in range(600):
        sender("SELECT count(pg_notify('c', g::text)) FROM generate_series(1, 1000) g")
    expect_all((f"whether the gateway's {peak_megabytes(gateway)} MB are within its limit", peak_megabytes(gateway) <= LIMIT, True),
               ("the commit of a listener with little unread", shop("COMMIT"), -1), ("what it has heard", heard, ["a seat"]))
