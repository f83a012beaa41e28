"""S1: A hung machine that was replaced under its name, as the runbook says, wakes up and votes again. A partition then gives two clusters, and both acknowledge commits.

The third machine hangs. Its name is given to a new machine, where `run` starts on an empty directory, and the cluster is healthy.
The first machine and the new one are then cut off from the second, and the old one wakes up on the second's side. Both sides have "two of three"
and take orders. Afterwards each gateway lacks the orders of the other side, for good. On Kubernetes this is a pod that is deleted by force while its node is away.

Cause: the replacement takes over the old machine's node ids (`machine::run` in crates/operate/ledgerline/src/machine.rs), and nothing fences the old processes.
`Network::offer` (crates/base/runtime/src/link.rs) lets any caller with the id replace the connection, and `Peer::observe` (crates/base/consensus/src/group/peer.rs) takes an
earlier life of a peer for a new one. The old replica never restarted, so it does not go through `recovery.rs` either.
Fix: order a replica's lives, for example by a number that a rejoining replica commits to its group, and refuse the older. Or give an empty directory new node ids.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN) as f:
    first, second, third = f.hosts
    here, there = Session(f.urls[0]), Session(f.urls[1])
    here.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    there.must("SELECT * FROM orders")

    old = f.running[2]
    os.killpg(old.pid, signal.SIGSTOP)
    shell(f"ip -n {third} address del {third}/24 dev wire && ip -n {third} address add {ELSEWHERE}/24 dev wire")
    add_machine("new", third)
    shell(f"ip neigh flush all && ip -n {first} neigh flush all && ip -n {second} neigh flush all")
    run_as(f, third, "new")
    time.sleep(1)
    f.processes("gateway")

    f.drop([first, third], [second, third])
    f.drop([second, ELSEWHERE], [first, "new"])
    os.killpg(old.pid, signal.SIGCONT)
    sales = [meanwhile(insert_some, here, 1000, 25), meanwhile(insert_some, there, 2000, 25)]
    acknowledged = sales[0].result(90) | sales[1].result(90)

    os.killpg(old.pid, signal.SIGSTOP)
    f.heal()
    shell("nsenter --net=/run/netns/new nft flush ruleset")
    time.sleep(5)
    answers = [answer.result() for answer in [meanwhile(ids_at, url) for url in f.urls]]
    missing = [len(acknowledged - ids) for ids in answers if ids is not None]
    if not missing and all(sale.result() for sale in sales):
        raise Bug("both sides of the partition acknowledged commits, and now no gateway answers")
    assert acknowledged and missing, "nothing was sold, or no gateway answers"
    expect(missing, [0] * len(missing), what=f"of {len(acknowledged)} acknowledged orders, those missing at each gateway")
