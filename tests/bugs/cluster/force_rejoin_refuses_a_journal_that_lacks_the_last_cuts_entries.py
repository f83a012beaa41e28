"""S4: `force-rejoin` takes a journal that lacks the entries of the sequencer's last cut, and storage then waits for them, for half a minute or for good.

A restarted replica of the sequencer does not know that the last cuts in its log were committed. The power must fail within a tenth of a second
of the commit, before the next cut. Seen on 782cca0b.
"""
# Slow set: depends on a race.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    session = Session(f[1].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    [journal] = f[2].folder.glob("journal-*")
    f[0].kill()
    time.sleep(3)
    shutil.copytree(journal, f.folder / "image")
    session.must("INSERT INTO orders VALUES (1)")
    for machine in f[2], f[1]:
        machine.signal(signal.SIGSTOP)
    for machine in f[2], f[1]:
        machine.kill()
    shutil.rmtree(journal)
    shutil.move(f.folder / "image", journal)
    f[0].start()
    f[2].start()
    time.sleep(3)
    forced = f[0].do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"])
    expect((forced.returncode, "j0 that answer lack commits" in forced.stderr), (1, True), what=f"`force-rejoin`, which said {forced.stdout + forced.stderr!r}")
    f[1].start()
    expect((f.healthy(), answer_at(f[0].url, "SELECT count(*) FROM orders")), (True, 1), what="with the third machine back, health and the orders")
