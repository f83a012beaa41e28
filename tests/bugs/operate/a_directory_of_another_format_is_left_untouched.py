"""S1: `ledgerline run` takes over a directory of another release instead of refusing it, and half a minute later deletes its data.

docs/upgrade.md says that such a directory is refused untouched, and that the old cluster is the way back. But `run`
(crates/operate/ledgerline/src/machine.rs) treats every error from `Directory::topology` as damage, "it has another format" too, and
overwrites the file with what the other machines tell it. That also gets past its own test of the cluster's id. The journals and stores in
there refuse to start, so placement replaces them, and `Supervisor::retire_unassigned` removes their directories. It happens to whoever
starts a machine of the new cluster on the old cluster's directory. Refuse a topology that is sound and of another format or cluster, and
never remove a node's directory that is not ours.

No old release is at hand here, so the directory is another cluster's, with the number of the format changed.
"""
# Slow set: takes long.
from rig import *
from _machines import *


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


with scratch() as keep:
    with fleet(*THREE, "gateway = 1") as old:
        Session(old[0].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
        old[2].kill()
        shutil.move(old[2].folder, keep / "old")
    body = (keep / "old/topology").read_bytes()[:-4]
    body = (int.from_bytes(body[:2], "little") - 1).to_bytes(2, "little") + body[2:]
    topology = body + crc32c(body).to_bytes(4, "little")
    (keep / "old/topology").write_bytes(topology)
    logs = [path.name for role in ("journal", "sequencer", "storage") for path in (keep / "old").glob(f"{role}-*")]

    with fleet(*THREE, "gateway = 1") as f:
        f[2].wipe()
        shutil.move(keep / "old", f[2].folder)
        f[2].start()
        for _ in range(45):
            time.sleep(1)
            gone = [name for name in logs if not (f[2].folder / name).exists()]
            if gone or f[2].run.poll() is not None:
                break
        expect_all(("the old release's directories that were deleted", gone, []),
                   ("its topology is as it was", (f[2].folder / "topology").read_bytes() == topology, True))
