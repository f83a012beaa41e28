"""S4: A gateway whose machine is cut off from all storage answers /ready with 200 for as long as that lasts, while its every read fails.

So HAProxy and Kubernetes go on sending it clients, although other gateways could serve them. docs/deploy.md promises 503 while a gateway "is cut off".

Cause: a gateway is ready if the checkers are seated and its stream flows (`report` in crates/commit/transaction/src/database.rs), which takes only a router.
It does not count whether storage, checkers or journals answer.
Fix: call a gateway ready only if it has lately heard from a replica of every range, from the checkers and from an open journal, by the way that its statements take.
Mind that a fault which all gateways share should not empty the balancer.
"""
# Slow set: takes long.
from rig import *
from _namespaces import *
import urllib.request

CORE = "checker = 1, journal = 1, sequencer = 1"
with fleet("gateway = 1", CORE + ", router = 1, gateway = 1", CORE + ", router = 1", CORE, *["storage = 1"] * 3) as f:
    session = Session(f.urls[0])
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    f.drop(f.hosts[4:], f.hosts[:1])
    f.drop(f.hosts[:1], f.hosts[4:])
    time.sleep(3)
    end = time.monotonic() + 40
    while time.monotonic() < end:
        if isinstance(session("SELECT count(*) FROM orders"), int):
            break
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{f.hosts[0]}:8433/ready", timeout=5)
        except OSError:
            break
    else:
        raise Bug("for 40 s every read failed, while /ready said 200")
