"""S1: A machine that comes back with the disk of an earlier cluster from the same cluster file replaces the running cluster's data.

The id that is meant to keep out "nodes and disks of another cluster" is drawn by `plan` and kept in the cluster file, and not drawn
by `init` (`ClusterFile::first_topology` in crates/operate/ledgerline/src/cluster_file.rs). So a cluster that is wiped and created
again from its file, to start afresh or to restore a backup, has the same id and the same node ids as the one before. One old disk,
of a machine that was down meanwhile or from an image, has a higher term and a longer log than the new replicas. It passes
`Recovery` (crates/base/consensus/src/group/recovery.rs), wins the elections and installs its base over their committed logs.
The runbook says that a disk from an old image does no harm. Give each founding an id of its own, agreed on by the founding
replicas and kept in every log and store, or have `init` refuse a file whose id has been used.
It is a race, and has held in one run, so run it several times.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    old = Session(f[0].url)
    old.must("CREATE TABLE earlier (id int PRIMARY KEY)")
    for _ in range(3):
        f[0].do("restart", "--keep-gateways").check_returncode()
    longest_gap(old, "INSERT INTO earlier VALUES ({})", 40)
    for machine in f.machines:
        machine.kill()
    shutil.move(f[2].folder, f.folder / "image")
    for machine in f.machines:
        machine.wipe()

    if any(machine.init().returncode for machine in f.machines):
        sys.exit(0)
    for machine in f.machines:
        machine.start()
    assert f.healthy(30)
    new = Session(f[0].url)
    new.must("CREATE TABLE orders (id int PRIMARY KEY)", *(f"INSERT INTO orders VALUES ({n})" for n in range(100)))

    f[2].wipe()
    shutil.move(f.folder / "image", f[2].folder)
    f[2].start()
    time.sleep(8)
    f[2].wipe()
    for machine in f.machines:
        machine.kill()
    for machine in f.machines:
        machine.start()
    f.healthy(15)
    expect(answer_at(f[0].url, "SELECT count(*) FROM orders"), 100,
           what="acknowledged orders, after the old disk has been taken out again and all have restarted")
