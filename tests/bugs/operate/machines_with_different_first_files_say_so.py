"""S4: If the cluster file is edited between one machine's `init` and another's, the new cluster never starts, and no command or log says why.

`status` calls the third machine's processes "down" while they run, and lists the others as "rejoining". Giving all machines the same file afterwards does not help,
since `run` goes by the directory, and `init` refuses to be repeated.

Cause: node ids and ports follow from the file's order and counts (`ClusterFile::nodes` in crates/operate/ledgerline/src/cluster_file.rs), but the greeting compares only the cluster's id.
Fix: put a digest of the first topology into the cluster's identity, and have `run` refuse or warn when its file or a peer disagrees.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with scratch() as folder:
    f = Fleet(folder, THREE, ())
    try:
        f[0].init().check_returncode()
        f[1].init().check_returncode()
        f[0].roles = f[0].roles.replace("storage = 1", "storage = 2")
        f.write_file()
        f[2].init().check_returncode()
        for machine in f.machines:
            machine.start()
        time.sleep(1)
        if not f.healthy(30) and not any(machine.run.poll() for machine in f.machines):
            said = f[0].do("status").stdout + "".join(machine.log.read_text() for machine in f.machines)
            expect(any(word in said for word in ("file", "another cluster")), True, what="it is stuck, and whether anything names the reason")
    finally:
        for machine in f.machines:
            machine.kill()
