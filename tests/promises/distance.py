"""Makes regions of a fleet's zones: packets between two of them go through a process that holds them back."""
import collections
import fcntl
import multiprocessing
import os
import select
import socket
import struct
from time import monotonic as now

from cluster import shell

SET_INTERFACE, TUNNEL_WITHOUT_HEADERS = 0x400454CA, 0x1001


def part(fleet, zones, round_trip):
    tunnels = {}
    for number, host in enumerate(fleet.hosts):
        tunnel = tunnels[socket.inet_aton(host)] = os.open("/dev/net/tun", os.O_RDWR)
        device, name = f"far{number}", fleet.names[host]
        fcntl.ioctl(tunnel, SET_INTERFACE, struct.pack("16sH22x", device.encode(), TUNNEL_WITHOUT_HEADERS))
        shell(f"ip link set {device} netns {name} && ip -n {name} link set {device} up mtu 60000 txqueuelen 10000")
        for other in set(fleet.hosts) - set(fleet.hosts[number % zones::zones]):
            shell(f"ip -n {name} route add {other} dev {device} src {host}")
    multiprocessing.Process(target=carry, args=(tunnels, round_trip / 2), daemon=True).start()


def carry(tunnels, delay):
    under_way = collections.deque()
    while True:
        for tunnel in select.select(tunnels.values(), [], [], max(0, under_way[0][0] - now()) if under_way else None)[0]:
            packet = os.read(tunnel, 1 << 16)
            if packet[0] >> 4 == 4 and packet[16:20] in tunnels:
                under_way.append((now() + delay, packet))
        while under_way and under_way[0][0] <= now():
            packet = under_way.popleft()[1]
            os.write(tunnels[packet[16:20]], packet)
