"""S4: A machine with an empty disk never finds the cluster, if the first three processes of every other machine have been removed or moved.

It breaks D9. Here that machine has the only gateway.

Cause: `discover` (crates/operate/ledgerline/src/joining.rs) asks only each machine's first three ports.
"""
# Slow set: takes long.
from rig import *
from _machines import *

DATA = "journal = 1, sequencer = 1, storage = 1"

with fleet(f"gateway = 1, checker = 2, {DATA}", *[f"checker = 3, router = 1, {DATA}"] * 2) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    f[1].roles = f[2].roles = f"router = 1, {DATA}"
    f.write_file()
    f[0].do("scale", "--file", f.file, timeout=90).check_returncode()
    time.sleep(3)
    f[0].wipe()
    f[0].start()
    deadline = time.monotonic() + 20
    while (answer := answer_at(f[0].url, "SELECT count(*) FROM orders")) != 1:
        if time.monotonic() > deadline:
            raise Bug(f"after 20 s a read gets {answer!r}, and `run` says: {f[0].log.read_text().splitlines()[-1]}")
        time.sleep(1)
