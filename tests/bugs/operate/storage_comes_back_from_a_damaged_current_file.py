"""S4: One flipped bit in RocksDB's CURRENT file makes a storage process crash at every start, and its ranges stay on two replicas.

`Rocks::open` (crates/commit/storage/src/engine/rocks.rs) erases a store only if the error's kind is `Corruption`. CURRENT has no
checksum, so when it names a manifest that is not there, or the manifest has been lost, RocksDB says "IO error: No such file", and
the process exits. With three machines there is nowhere else to rebuild it, so it lasts until an operator deletes the directory, and the
next failure stops all writes. docs/promises.md says that a replica with a corrupt disk comes back with no operator. Treat a
store that lacks one of its own files as corrupt.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    Session(f[0].url).must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    f[2].kill()
    current = next(f[2].folder.glob("storage-*/rows/CURRENT"))
    text = bytearray(current.read_bytes())
    text[-3] ^= 1
    current.write_bytes(text)
    f[2].start()
    time.sleep(1)
    if not f.healthy(45):
        raise Bug(f"after 45 s: {f.status()['problems']}")
    expect(f[0].do("verify").returncode, 0, what="the exit status of verify")
