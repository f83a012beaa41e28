"""Times a bare TCP exchange with random other hosts, to show what the machines allow any system.

It answers the other hosts' echoes too. Each second adds a line of round trips, in microseconds, to this host's results.
"""

import contextlib
import gzip
import json
import random
import socket
import socketserver
import threading
import time

from here import NAME, OUT, hosts, port

MESSAGE = bytes(200)
PAUSE_S = 0.02
TIMEOUT_S = 2
# Each takes a connection and a thread there, which a small host cannot afford for a thousand.
MOST_PEERS = 32


class Answerer(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            while message := self.request.recv(len(MESSAGE), socket.MSG_WAITALL):
                self.request.sendall(message)


def round_trip_us(connection):
    began = time.monotonic()
    connection.sendall(MESSAGE)
    remaining = len(MESSAGE)
    while remaining:
        received = len(connection.recv(remaining))
        if not received:
            raise ConnectionResetError
        remaining -= received
    return round((time.monotonic() - began) * 1e6)


def main():
    # The port before the switch's.
    echo_port = port("first_node") - 2
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    server = socketserver.ThreadingTCPServer((NAME, echo_port), Answerer)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    others, connections = [host for host in hosts() if host != NAME], {}
    peers = random.sample(others, min(len(others), MOST_PEERS))
    with gzip.open(OUT / f"{NAME}.{time.time():.0f}.echoes.gz", "wt") as results:
        while peers:
            second, times = int(time.time()), []
            while time.time() < second + 1:
                time.sleep(PAUSE_S)
                peer = random.choice(peers)
                try:
                    if peer not in connections:
                        connections[peer] = socket.create_connection((peer, echo_port), TIMEOUT_S)
                    times.append(round_trip_us(connections[peer]))
                except OSError:
                    connections.pop(peer, None)
            print(json.dumps({"at": second, "us": times}, separators=(",", ":")), file=results, flush=True)


if __name__ == "__main__":
    main()
