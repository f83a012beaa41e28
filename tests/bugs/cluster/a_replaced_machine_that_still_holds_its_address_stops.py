"""S5: A replaced machine without a log runs on when it wakes up, if its name still leads it to itself.

It does if the machine still holds the address, as here, or if its own /etc/hosts has the name. Seen on 4ffff453.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    last, old = f.hosts[3], f.running[3]
    os.killpg(old.pid, signal.SIGSTOP)
    shell(f"ip -n {last} address del {last}/24 dev wire && ip -n {last} address add {ELSEWHERE}/24 dev wire && ip -n {last} address add {last}/32 dev lo")
    shell(f"nsenter --net=/run/netns/{last} sh -c 'cd /proc/sys/net/ipv4/conf/all && echo 1 > arp_ignore && echo 2 > arp_announce'")
    add_machine("new", last)
    shell("ip neigh flush all" + "".join(f" && ip -n {host} neigh flush all" for host in f.hosts[:3]))
    new = run_as(f, last, "new")
    time.sleep(1)
    f.processes("gateway")
    os.killpg(old.pid, signal.SIGCONT)
    time.sleep(20)
    expect((old.poll(), new.poll()), (1, None), what="the exit statuses of `run` on the old machine and on the new one")
    f.processes("gateway")
