"""S4: a machine that has stayed a member, and is put back to an image from before the cluster moved to new machines, never serves again. Neither `run` nor its gateway knows a living node.

It breaks D3. See journal/bugs/a-machine-knew-no-living-node.md.
"""
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

with fleet(*THREE, "gateway = 1", None, None, None) as f:
    old, member, new = f.machines[:3], f[3], f.machines[4:]
    Session(f[0].url).must("CREATE TABLE orders AS SELECT 1 AS id")
    member.kill()
    take_images([member])
    for machine, roles in zip(old + new, [None] * 3 + [*THREE]):
        machine.roles = roles
    f.write_file()
    start([member, *new])
    old[0].do("scale", "--file", f.file, timeout=120).check_returncode()
    for machine in old:
        machine.kill()
    put_back([member])
    start([member])
    expect(new[0].do("status", "--wait=60").returncode, 0, what="the code of `status --wait`")
    expect(answer_at(member.url, "TABLE orders"), 1)
