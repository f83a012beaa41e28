"""S1: While one replica is away for maintenance, one flipped byte on each of the other two makes both delete all that they have. No row was damaged on both, and all are lost.

That is one damaged disk more than docs/promises.md allows. But such bytes lie unseen until they are read, and it is the first replica's repair that reads the second.
Cause: `Storage::mend` (crates/commit/storage/src/node.rs) and `Rocks::open` erase a store, and `salvage` a whole file, without asking whether any peer still has those rows.
Fix: keep the files aside until the rows have been copied again. A replica whose peers lack them must go on answering for the blocks that are sound.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL, *["storage = 1"] * 3) as f:
    away, *others = f.machines[3:]
    session = Session(f[0].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY, body text)")
    f[0].do("maintenance", away.host, "--minutes=10").check_returncode()
    away.kill()
    session.must("INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    time.sleep(85)

    for machine, share in zip(others, (0.2, 0.4)):
        path = max(machine.folder.glob("storage-*/rows/*.sst"), key=lambda it: it.stat().st_size)
        with open(path, "r+b") as file:
            place = int(share * path.stat().st_size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
    with contextlib.suppress(subprocess.TimeoutExpired):
        f[0].do("verify", timeout=5)
    away.start()
    f.healthy(20)
    print("bytes of rows on the three disks:", [sum(it.stat().st_size for it in machine.folder.rglob("*.sst")) for machine in f.machines[3:]])
    for machine in others:
        print(*[line[:200] for line in machine.log.read_text().splitlines() if "erasing" in line])
    answers = [meanwhile(answer_at, f[0].url, f"SELECT id FROM orders WHERE id = {id}") for id in range(1, 21)]
    found = sum(isinstance(it.result(), int) for it in answers)
    expect(found >= 18, True, what=f"whether nearly all orders are left ({found} of 20 are)")
