"""S4: A range with a row that takes over a second to cross the network is never repaired or moved, and the attempts fill the link for good.

A row may have 64 MiB, and travels in one page. `Copier::tick` (crates/commit/storage/src/copier.rs) gives up on every page after
`copy_patience`, a fixed second, throws the answer away when it comes, and asks again. So at under about 500 Mbit/s, or with a round trip
of 4 ms against a circuit's window of 256 KiB, a replica that has lost its disk stays "catching up", and `scale` never ends. Double
the patience with each failure, as the row log's reader does, or keep waiting while bytes arrive, or send such a row in pieces.

It needs `unshare`, `ip` and `tc`.
"""
# Slow set: takes long.
from rig import *
from _machines import *

in_a_network_of_its_own()
with fleet(*THREE) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE files (id int PRIMARY KEY, body bytea)")
    assert session("INSERT INTO files VALUES (1, %b)", (os.urandom(40 << 20),)) == 1
    assert f.healthy()
    time.sleep(2)
    limit_network(megabits=250)

    f.machines.append(Machine(f, 4, "storage = 1"))
    f[2].roles = f[2].roles.replace(", storage = 1", "")
    f.write_file()
    f[3].start()
    try:
        f[0].do("scale", "--file", f.file, timeout=40).check_returncode()
    except subprocess.TimeoutExpired as error:
        raise Bug(f"40 MB have not been moved at 250 Mbit/s: {error.stderr.decode().splitlines()[-1]}")
