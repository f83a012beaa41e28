"""S4: A replaced machine that comes back while its successor is cut off from all the others takes the place, and the successor stops for good at the heal.

Seen on 5f342bb5. First the old machine wakes up, and then a copy of it is started.
"""
# Slow set: takes long.
import shutil

from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN) as f:
    first, second, third = f.hosts
    Session(f.urls[0]).must("CREATE TABLE orders (id integer PRIMARY KEY)")
    time.sleep(1)

    old = f.running[2]
    os.killpg(old.pid, signal.SIGSTOP)
    shutil.copytree(f.folder / third, f.folder / "image", ignore=shutil.ignore_patterns(".s.PGSQL.*"))
    shell(f"ip -n {third} address del {third}/24 dev wire && ip -n {third} address add {ELSEWHERE}/24 dev wire")
    add_machine("new", third)
    shell(f"ip neigh flush all && ip -n {first} neigh flush all && ip -n {second} neigh flush all")
    new = run_as(f, third, "new")
    time.sleep(1)
    f.processes("gateway")

    shell("ip -n new link set wire down")
    os.killpg(old.pid, signal.SIGCONT)
    time.sleep(8)
    expect(old.poll(), 1, what="the exit status of `run` on the machine that woke up")

    shutil.rmtree(f.folder / third)
    shutil.move(f.folder / "image", f.folder / third)
    copy = run_as(f, third, third)
    time.sleep(8)
    shell("ip -n new link set wire up")
    time.sleep(20)
    expect((copy.poll(), new.poll()), (1, None), what="the exit statuses of `run` on the copy and on the new machine")
    f.processes("gateway")
