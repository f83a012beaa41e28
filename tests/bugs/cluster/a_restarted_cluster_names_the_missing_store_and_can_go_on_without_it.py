"""S1: After a start of the whole cluster, commits are taken while a machine with data is missing, and nothing says that it may have later ones (K1).

It breaks D2 and D146 if the other disks are old images, which they cannot tell. So the cluster is to wait, also across a further restart,
and `status` is to name the machine and the one command that goes on without it.
"""
# Slow set: takes long.
from rig import *
from _machines import *
from _images import cut_power, start

with fleet(*THREE, *["storage = 1"] * 3) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    for _ in range(2):
        cut_power(f)
        start(f.machines[:5])
        f.healthy(8)
        problem = f.status()["problems"][0]
        if f[5].host not in problem or "force-rejoin --trust-disks" not in problem:
            raise Bug(f"`status` says {problem!r}, and a write gets {answer_at(f[0].url, 'INSERT INTO orders VALUES (2)')!r}")
    f[0].do("force-rejoin", "--trust-disks").check_returncode()
    deadline = time.monotonic() + 20
    while (answer := answer_at(f[0].url, "UPDATE orders SET id = 2")) != 1:
        if time.monotonic() > deadline:
            raise Bug(f"20 s after `force-rejoin`, a write gets {answer!r}")
        time.sleep(0.5)
    f[5].start()
    expect(f.healthy(), True, what="whether the cluster is healthy once that machine is back")
