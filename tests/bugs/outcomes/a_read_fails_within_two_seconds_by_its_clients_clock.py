"""S5: A read that cannot be answered gets its 40001 only after 2.15 s, if the request and the error are each delayed by 0.1 s.

Promise: B6. Cause: the gateway gives up after 1.95 s, which leaves 50 ms for every stall and queue on the way.
Control: with CONTROL=1 nothing is delayed.
"""
# Slow set: judges a time.
from rig import *

DELAY = 0 if os.environ.get("CONTROL") else 0.1


def relay(source, sink):
    while data := source.recv(1 << 16):
        time.sleep(DELAY)
        sink.sendall(data)


def serve(listener, gateway):
    near, far = listener.accept()[0], socket.create_connection(gateway)
    meanwhile(relay, near, far)
    relay(far, near)


with cluster(gateways=1, gateway_cache=0) as c, socket.create_server(("127.0.0.1", free_ports(1))) as listener:
    direct, times = Session(c.url), []
    direct.must("CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)")
    meanwhile(serve, listener, (direct.connection.info.host, direct.connection.info.port))
    one = Session(c.url, port=listener.getsockname()[1])
    for role in ["storage", "sequencer"] * 2 + ["storage"]:
        expect(one("SELECT id FROM seats WHERE id = 1"), 1)
        frozen = c.pids(role)
        send(signal.SIGSTOP, *frozen)
        time.sleep(0.1)
        began = time.monotonic()
        answer = one("SELECT id FROM seats WHERE id = 1")
        times.append(round(time.monotonic() - began, 3))
        send(signal.SIGCONT, *frozen)
        expect(answer, "40001")
        assert c.healthy()
    print(times)
    if sorted(times)[-2] > 2:
        raise Bug(f"reads of one row ended after {times} s")
