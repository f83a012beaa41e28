"""S4: A replaced machine that wakes up behind a partition stops its successor when the partition heals. The successor's directory is then refused until it is emptied.

Seen on 72f3768f by tests/promises. The old replica learns of a later life and stops, and its supervisor starts it again. It cannot reach its
successor, so it seems to claim a higher tenure from the peer on its own side (crates/base/consensus/src/group/tenure.rs). At the heal the successor hears
of that, stops, restarts, finds the old one running, and marks its own directory as replaced. In the run that showed it, both machines stopped.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN) as f:
    first, second, third = f.hosts
    Session(f.urls[0]).must("CREATE TABLE orders (id integer PRIMARY KEY)")

    old = f.running[2]
    os.killpg(old.pid, signal.SIGSTOP)
    shell(f"ip -n {third} address del {third}/24 dev wire && ip -n {third} address add {ELSEWHERE}/24 dev wire")
    add_machine("new", third)
    shell(f"ip neigh flush all && ip -n {first} neigh flush all && ip -n {second} neigh flush all")
    new = run_as(f, third, "new")
    time.sleep(1)
    f.processes("gateway")

    f.drop([first, third], [second, third])
    f.drop([second, ELSEWHERE], [first, "new"])
    os.killpg(old.pid, signal.SIGCONT)
    time.sleep(4)
    f.heal()
    shell("nsenter --net=/run/netns/new nft flush ruleset")
    time.sleep(8)
    expect(new.poll(), None, what="the exit status of `run` on the new machine")
