"""S5: a replaced machine without a log that wakes up at its successor's address runs on, and the two take the address from each other.

Seen on 4f9b8974. Here the neighbours at first keep to the old machine, as they may when it wakes. Its successor must sit that out.
"""
# Slow set: takes long.
from rig import *
from _twins import *

OLD, NEW = "02:00:00:00:00:08", "02:00:00:00:00:09"

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    last, old = f.hosts[3], f.running[3]

    def give_address_to(interface):
        for host in f.hosts[:3]:
            shell(f"ip -n {host} neigh replace {last} lladdr {interface} dev wire nud permanent")
        shell(f"ip neigh replace {last} lladdr {interface} dev span nud permanent")

    os.killpg(old.pid, signal.SIGSTOP)
    add_machine("new", last)
    shell(f"ip -n {last} link set wire address {OLD} && ip -n new link set wire address {NEW}")
    give_address_to(NEW)
    new = run_as(f, last, "new")
    time.sleep(1)
    f.processes("gateway")
    give_address_to(OLD)
    os.killpg(old.pid, signal.SIGCONT)
    time.sleep(30)
    expect((old.poll(), new.poll()), (None, None), what="the exit statuses of `run`, while the neighbours find the old machine")
    give_address_to(NEW)
    time.sleep(20)
    expect((old.poll(), new.poll()), (1, None), what="the exit statuses of `run`, once they find the new one")
    f.processes("gateway")
