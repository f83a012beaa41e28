"""S4: All machines with data go back to images of one moment, and those of the gateways, routers and checkers keep their directories. On 8aa78047 the cluster called itself healthy, and no write committed.

Their topology files have a version that the sequencer uses again, with other checkers. `status` must name those machines,
and the steps of "Commits have been forgotten" in docs/runbook.md must lead to a cluster that commits.
"""
# Slow set: takes long.
from _images import await_named, cut_power, put_back, start, take_images
from _machines import answer_at, fleet
from rig import Session, expect

DATA, FRONT = "sequencer = 1, journal = 1, storage = 1", "gateway = 1, checker = 1, router = 1"
with fleet(DATA, DATA, DATA, FRONT, FRONT) as f:
    earlier, fronts, url = f.machines[:3], f.machines[3:], f[3].url
    Session(url).must("CREATE TABLE orders (id integer PRIMARY KEY)", "INSERT INTO orders VALUES (0)")
    cut_power(f)
    take_images(earlier)
    start(f.machines)
    assert f.healthy(60)
    f[0].do("restart").check_returncode()
    Session(url).must("INSERT INTO orders VALUES (1)")

    cut_power(f)
    put_back(earlier)
    start(f.machines)
    expect(await_named(f, fronts), [it.host for it in fronts], what="the machines that are said to have seen another history")

    cut_power(f)
    put_back(earlier)
    for machine in fronts:
        machine.wipe()
    start(f.machines)
    expect(f.healthy(90), True, what="whether the cluster is healthy after the runbook's steps")
    Session(url).must("INSERT INTO orders VALUES (2)")
    expect(answer_at(url, "SELECT array_agg(id ORDER BY id) FROM orders"), [0, 2], what="the orders")
