"""S4: a small statement that is slow to arrive fails with 53200, because another role has begun long messages, or because its own has while the gateway is nearly empty."""
import struct

from rig import *

LIMIT = 256


def until_ready(stream):
    """The SQLSTATE of the error before the next ReadyForQuery, if any."""
    error = None
    while (header := stream.read(5))[:1] != b"Z":
        body = stream.read(struct.unpack("!I", header[1:])[0] - 4)
        error = body.split(b"\0C")[1][:5].decode() if header[:1] == b"E" else error
    stream.read(1)
    return error


def begin_statement(port, user, length):
    """Sends all but its last byte. Returns what sends that, and gives the outcome."""
    wire = socket.create_connection(("127.0.0.1", port), timeout=60)
    stream, startup = wire.makefile("rb"), struct.pack("!I", 3 << 16) + f"user\0{user}\0database\0ledgerline\0\0".encode()
    wire.sendall(struct.pack("!I", len(startup) + 4) + startup)
    until_ready(stream)
    wire.sendall(b"Q" + struct.pack("!I", length + 5) + b"SELECT 1".ljust(length))
    return lambda: wire.sendall(b"\0") or until_ready(stream)


with cluster(gateways=1, gateway_memory=LIMIT) as c:
    Session(c.url).must("CREATE USER eve", "CREATE USER shop")
    own = [begin_statement(c.port, "shop", 450_000) for _ in range(80)]
    time.sleep(1)
    alone = {finish() for finish in own}
    own = [begin_statement(c.port, "shop", 20_000) for _ in range(8)]
    crowd = [begin_statement(c.port, "eve", 1_000_000) for _ in range(300)]
    time.sleep(1)
    expect_all(("errors of 36 MB of statements", alone, {None}), ("errors beside another role's crowd", {finish() for finish in own}, {None}))
