"""S2: If `force-rejoin` is given an old image that cannot tell that it is old, and so loses commits, a machine with only storage that was off meanwhile later answers with the lost rows.

Only a replica of the sequencer or of a journal learns that its group went on without it, and stops its machine. A store resumes
by the number of its last epoch alone. See "What is left" in journal/one-history.md.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL.replace(", storage = 1", ", router = 1"), ALL, "storage = 1", tuning=["--gateway-cache=0"]) as f:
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
    f[3].kill()
    f[2].wipe()
    shutil.move(f.folder / "image", f[2].folder)
    f[0].start()
    f[2].start()
    time.sleep(3)
    f[0].do("force-rejoin", "--trust-disks", *[it["node"] for it in f.processes() if it["state"] == "rejoining"]).check_returncode()
    time.sleep(4)
    assert answer_at(f[0].url, "INSERT INTO orders VALUES (100)") == 1

    f[3].start()
    time.sleep(5)
    # So that only the store that was away can answer.
    send(signal.SIGSTOP, *[it["pid"] for it in f.processes("storage") if it["machine"] != f[3].host and it["pid"]])
    answers = {answer_at(f[0].url, "SELECT count(*) FROM orders") for _ in range(5)}
    expect({it for it in answers if isinstance(it, int)}, {1}, set(), what=f"the counts in {answers}")
