"""S4: If the file `topology` is damaged while its supervisor runs, no process of that machine can be restarted.

Every child starts from that file. `Supervisor::start_due` (crates/operate/ledgerline/src/supervisor.rs) writes it again only if it is
missing, although it has the topology in memory, and `run` mends it only at its own start. So the next process that ends, by
`ledgerline restart` for instance, fails at every start until the topology happens to change. With three machines a dead journal,
sequencer or storage process does not change it. Write the file again whenever it cannot be read.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    time.sleep(2)
    journal = next(it for it in f.processes("journal") if it["machine"] == f[2].host)
    text = bytearray((f[2].folder / "topology").read_bytes())
    text[20] ^= 1
    (f[2].folder / "topology").write_bytes(text)
    send(signal.SIGKILL, journal["pid"])
    time.sleep(1)
    if not f.healthy(45):
        raise Bug(f"after 45 s: {f.status()['problems']}")
