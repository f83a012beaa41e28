"""S4: A machine's name leads for a few seconds to another machine of the cluster, as when an address is used again. The machine takes that for its successor, and stops for good.

Seen on 4ffff453.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN, PLAIN + ", router = 1") as f:
    first, _, third = f.hosts
    time.sleep(3)
    flush = "ip neigh flush all" + "".join(f" && ip -n {host} neigh flush all" for host in f.hosts)
    shell(f"ip -n {third} address del {third}/24 dev wire && ip -n {third} address add {ELSEWHERE}/24 dev wire")
    shell(f"ip -n {first} address add {third}/24 dev wire && {flush}")
    time.sleep(8)
    shell(f"ip -n {first} address del {third}/24 dev wire")
    shell(f"ip -n {third} address del {ELSEWHERE}/24 dev wire && ip -n {third} address add {third}/24 dev wire && {flush}")
    expect([it.poll() for it in f.running], [None] * 3, what="the exit statuses of `run`")
    f.processes("gateway")
