"""S2: A machine with a gateway, a router and a checker is frozen while `force-rejoin` loses commits. When it wakes up, it still has them in its memory.

Seen on 5f342bb5. The lost rows were counted.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL, ALL, "gateway = 1, router = 1, checker = 1") as f:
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
    reader = Session(f[3].url)
    for _ in range(2000):
        reader.must("SELECT count(*) FROM orders")
    time.sleep(20)

    f[1].kill()
    f[3].signal(signal.SIGSTOP)
    f[2].wipe()
    shutil.move(f.folder / "image", f[2].folder)
    f[0].start()
    f[2].start()
    time.sleep(3)
    f[0].do("force-rejoin", "--trust-disks", *[it["node"] for it in f.processes() if it["state"] == "rejoining"]).check_returncode()
    time.sleep(4)
    assert answer_at(f[0].url, "INSERT INTO orders VALUES (100)") == 1

    f[3].signal(signal.SIGCONT)
    answers, end = set(), time.monotonic() + 8
    while time.monotonic() < end:
        answers |= {answer_at(f[machine].url, "SELECT count(*) FROM orders") for machine in (3, 0)}
    expect({it for it in answers if isinstance(it, int)}, {1}, what=f"the counts in {answers}")
    expect(answer_at(f[3].url, "INSERT INTO orders VALUES (1)"), 1, what="an insert at the machine that slept")
