"""S2: All machines are started from images of their disks, of which storage's were taken 25 s after the logs'. The cluster calls itself healthy, shows parts of transactions, and gives another answer each time.

That is how a tool that snapshots volumes one by one restores a cluster. It is more than docs/promises.md assumes, but the runbook says only that "a disk from an old image does no harm".
Storage is ahead of the sequencer, which uses those epochs again, and nothing compares the two.

Fix: a store that starts asks for a fresh snapshot before it answers or subscribes. If it has applied a later epoch, it stops, as it does after an override.
A store that starts late needs more: the term of the last cut that it applied, to compare with the sequencer's.
"""
# Slow set: takes long.
from rig import *
from _machines import *

LOGS, FRONT = "sequencer = 1, journal = 1", "gateway = 1, checker = 1, router = 1"
with fleet(*[LOGS] * 3, *["storage = 1"] * 6, FRONT, FRONT) as f:
    logs, stores, url = f.machines[:3], f.machines[3:9], f[9].url
    session = Session(url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)", "CREATE TABLE events (id integer PRIMARY KEY, sold integer)",
                 "INSERT INTO events SELECT generate_series(0, 99), 0")
    sale = meanwhile(longest_gap, session, "WITH it AS (INSERT INTO orders VALUES ({0})) UPDATE events SET sold = sold + 1 WHERE id = {0} % 100", 32)
    for machines, pause in ((logs, 4), (stores, 25)):
        time.sleep(pause)
        for machine in machines:
            machine.signal(signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(machine.folder, machine.folder.with_suffix(".image"))
            machine.signal(signal.SIGCONT)
    sale.result()

    for machine in f.machines:
        machine.kill()
    for machine in logs + stores:
        machine.wipe()
        machine.folder.with_suffix(".image").rename(machine.folder)
    for machine in f.machines:
        machine.start()
    is_healthy = f.healthy(45)
    answers = [answer_at(url, "SELECT array[count(*), (SELECT sum(sold) FROM events)] FROM orders") for _ in range(5)]
    torn = [it for it in answers if isinstance(it, list) and it[0] != it[1]]
    expect(torn, [], what=f"the unequal counts of orders and of sales, from a cluster that is {'' if is_healthy else 'not '}called healthy")
