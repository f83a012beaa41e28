"""S4: A new leader of the sequencer covers nothing until it has heard a router of each shard. That must not keep a shard from getting new routers."""
# Slow set: takes long.
import signal
import time

from _machines import answer_at, fleet
from rig import Session, expect, send

REST = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(REST, REST, REST, "router = 1", "router = 1") as f:
    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY)", "INSERT INTO orders VALUES (0)")
    leader = next(it["pid"] for it in f.processes("sequencer") if it["leader"])
    f[3].kill()
    f[4].kill()
    send(signal.SIGKILL, leader)
    time.sleep(2)
    expect(f.healthy(90), True, what="whether the cluster becomes healthy by itself")
    Session(f[0].url).must("INSERT INTO orders VALUES (1)")
    expect(answer_at(f[1].url, "SELECT count(*) FROM orders"), 2, what="the orders")
