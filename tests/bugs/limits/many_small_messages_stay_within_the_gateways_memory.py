"""S4: one role takes a gateway far past --gateway-memory, by beginning a message of a megabyte on each of its connections.

`Socket::frame` (crates/sql/gateway/src/socket.rs) refuses only messages of over 1 MB, and nothing adds the smaller ones up. A gateway takes
30,000 connections, so that is 30 GB and more. Meanwhile memory is scarce, and other roles' larger statements fail with 53200.

Fix: count unfinished messages against their sessions, and refuse them, or new connections, while memory is scarce.
"""
# Slow set: takes gigabytes.
import resource
import struct

from rig import *
from _roles import *

LIMIT, CONNECTIONS = 256, 600
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, held = c.pids("gateway")[0], []
    Session(c.url).must("CREATE USER eve")
    startup = struct.pack("!I", 3 << 16) + b"user\0eve\0database\0ledgerline\0\0"
    for _ in range(CONNECTIONS):
        with contextlib.suppress(OSError):
            held.append(socket.create_connection(("127.0.0.1", c.port), timeout=1))
            held[-1].sendall(struct.pack("!I", len(startup) + 4) + startup)
            held[-1].sendall(b"Q" + struct.pack("!I", 1_000_000) + b" " * 999_000)
    time.sleep(3)
    if (peak := peak_megabytes(gateway)) > LIMIT:
        raise Bug(f"{CONNECTIONS} connections took a gateway that is limited to {LIMIT} MB to {peak} MB")
