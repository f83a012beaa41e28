"""S5: HAProxy's health check resets its connection. That then had no address, so the log had a refused login from `local` for it."""
import struct

from rig import *

with cluster(gateways=1, proxy_from="127.0.0.2") as c:
    gateways = c.pids("gateway")
    send(signal.SIGSTOP, *gateways)
    with socket.create_connection(("127.0.0.1", c.port), source_address=("127.0.0.2", 0)) as check:
        check.sendall(b"PROXY UNKNOWN\r\n")
        check.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    send(signal.SIGCONT, *gateways)
    expect(Session(c.url)("SELECT 1 FROM pg_sleep(1)"), 1, what="an ordinary client's answer")
    expect([line for line in c.log.read_text().splitlines() if "refused a login" in line], [], what="the refusals in the log")
