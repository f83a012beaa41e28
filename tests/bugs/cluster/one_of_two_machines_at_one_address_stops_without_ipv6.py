"""S5: where IPv6 is switched off or filtered, a replaced machine without a log that wakes at its successor's address runs on beside it. No commit is lost.

Seen on 9efac7c5. The two find each other by link-local IPv6 (crates/base/runtime/src/nearby.rs). Over IPv4 each drops what the other sends,
because that comes from its own address. journal/bugs/two-machines-at-one-address-both-ran-on.md has more.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _twins import *

NEW = "02:00:00:00:00:09"

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    last, old = f.hosts[3], f.running[3]
    os.killpg(old.pid, signal.SIGSTOP)
    add_machine("new", last)
    shell(f"ip -n new link set wire address {NEW}")
    for machine in last, "new":
        shell(f"nsenter --net=/run/netns/{machine} sh -c 'echo 1 > /proc/sys/net/ipv6/conf/wire/disable_ipv6'")
    for host in f.hosts[:3]:
        shell(f"ip -n {host} neigh replace {last} lladdr {NEW} dev wire nud permanent")
    shell(f"ip neigh replace {last} lladdr {NEW} dev span nud permanent")
    new = run_as(f, last, "new")
    time.sleep(1)
    f.processes("gateway")
    os.killpg(old.pid, signal.SIGCONT)
    time.sleep(30)
    expect((old.poll(), new.poll()), (1, None), (None, 1), what="the exit statuses of `run` on the old machine and on the new one")
