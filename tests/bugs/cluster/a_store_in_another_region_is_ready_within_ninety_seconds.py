"""S5: With regions as zones, 70 ms apart, a store that has missed 200 MB of changes is not ready 90 s after its return (K28).

It breaks D9 and D104.

Cause: a store fetches the changed rows of a range from its peer one small page at a time, so each costs a round trip.
journal/patches/larger-pages-for-distant-peers.patch has the place. That is the journal's reading, and was not traced again.

Seen in 3 of 3 runs. With CONTROL=1 the packets take the same way with no delay, and the store is ready in time.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
import collections
import fcntl
import select
import struct

from _namespaces import *

SET_INTERFACE, TUNNEL_WITHOUT_HEADERS = 0x400454CA, 0x1001
ONE_WAY = 0 if os.environ.get("CONTROL") else 0.035
ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"


def part(hosts):
    """Leads the packets between the machines through a child process, which holds them back."""
    tunnels, under_way = {}, collections.deque()
    for host in hosts:
        tunnels[socket.inet_aton(host)] = tunnel = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tunnel, SET_INTERFACE, struct.pack("16sH22x", b"far", TUNNEL_WITHOUT_HEADERS))
        shell(f"ip link set far netns {host} && ip -n {host} link set far up mtu 60000 txqueuelen 10000")
        for other in set(hosts) - {host}:
            shell(f"ip -n {host} route add {other} dev far src {host}")
    if os.fork():
        return
    while True:
        for tunnel in select.select(tunnels.values(), [], [], max(0, under_way[0][0] - time.monotonic()) if under_way else None)[0]:
            under_way.append((time.monotonic() + ONE_WAY, os.read(tunnel, 1 << 16)))
        while under_way and under_way[0][0] <= time.monotonic():
            packet = under_way.popleft()[1]
            if packet[16:20] in tunnels:
                os.write(tunnels[packet[16:20]], packet)


with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    status = lambda *flags: ledgerline("status", "--dir", f.folder / f.hosts[0], *flags)
    file = f.folder / "cluster.toml"
    for host, zone in zip(f.hosts, "abc"):
        file.write_text(file.read_text().replace(f'host = "{host}",', f'host = "{host}", zone = "{zone}",'))
    ledgerline("scale", "--dir", f.folder / f.hosts[0], "--file", file).check_returncode()
    session = Session(f.urls[0])
    session.must("CREATE TABLE letters (id int PRIMARY KEY, body text)")
    # Until storage has flushed, so that it has rows to keep.
    time.sleep(25)

    os.killpg(f.running[2].pid, signal.SIGKILL)
    for first in range(0, 200_000, 1000):
        session.must(f"INSERT INTO letters SELECT n, repeat(md5(n::text), 32) FROM generate_series({first}, {first + 999}) n")
    part(f.hosts)
    # Until the journals have been trimmed.
    time.sleep(80)
    f.running[2] = subprocess.Popen([*f.words(f.hosts[2], "run"), "--storage-memory=128"], stderr=subprocess.DEVNULL, start_new_session=True)
    began, verdict = time.monotonic(), status("--wait=90")
    print(f"waited for {time.monotonic() - began:.0f} s")
    if verdict.returncode:
        raise Bug(f"90 s after the region's return: {verdict.stdout.splitlines()[1]}")
