"""S2: `force-rejoin` of an image that cannot tell that it is old leaves replicas of storage with different rows.

The image is taken while the machine runs, so its replicas have their latest tenures. The commits after it are on that machine and on
one other, which is off when the image is forced, and comes back later.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    session = Session(f[1].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    time.sleep(3)
    f[2].signal(signal.SIGSTOP)
    shutil.copytree(f[2].folder, f.folder / "image", ignore=shutil.ignore_patterns(".s.PGSQL.*"))
    time.sleep(1)
    f[2].signal(signal.SIGCONT)
    assert f.healthy()
    f[0].kill()
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")
    # Until storage has flushed them.
    time.sleep(25)

    f[1].kill()
    f[2].wipe()
    shutil.move(f.folder / "image", f[2].folder)
    f[0].start()
    f[2].start()
    time.sleep(3)
    f[0].do("force-rejoin", "--trust-disks", *[it["node"] for it in f.processes() if it["state"] == "rejoining"]).check_returncode()
    time.sleep(4)
    assert answer_at(f[0].url, "INSERT INTO orders VALUES (100)") == 1

    f[1].start()
    time.sleep(10)
    answers = {answer_at(machine.url, "SELECT count(*) FROM orders") for machine in f.machines for _ in range(10)}
    expect({it for it in answers if isinstance(it, int)}, {1}, what=f"the counts in {answers}")
    expect(f[1].run.poll(), 1, what="the exit status of `run` on the machine with the lost commits")
