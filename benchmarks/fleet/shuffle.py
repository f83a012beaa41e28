#!/usr/bin/env python3
"""usage: shuffle.py PORT PERIOD_SECONDS

Stands in for this host's gateway as the source of its weight, so that `bench --steer` moves load at random.
That shows whether a host's steal follows its load. In each period a third of the gateways have no fans, a third have
one share, and a third have two. Run it beside every gateway. The hosts' clocks must agree.
"""

import random
import socketserver
import sys
import time

from here import NAME, hosts


def main(port: int, period_s: int) -> None:
    gateways = hosts("gateway")

    class Answerer(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            while self.rfile.readline().strip():
                pass
            order = random.Random(int(time.time()) // period_s).sample(gateways, len(gateways))
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n%d" % (order.index(NAME) % 3 * 50))

    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer.request_queue_size = 1024
    if NAME in gateways:
        socketserver.ThreadingTCPServer((NAME, port), Answerer).serve_forever()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*map(int, sys.argv[1:]))
