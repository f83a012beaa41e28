"""S5: replacing the storage disks one at a time, with the cluster healthy in between, loses every slot whose consumer is behind, and so ends a continuous backup or a subscription.

docs/replication.md admits it, and also says that a consumer may resume "after any fault". docs/promises.md assumes only that disks are lost one at a time.
A repair copies rows and not the row log (journal/the-row-log.md; crates/commit/storage), and `status` calls the cluster healthy while the log is down to one copy.
Fix: copy the part of the log that a slot needs with the range. At least, stay unhealthy until every slot has passed what is missing.
"""
# Slow set: takes long.
import shutil

from rig import *

with cluster() as c:
    a = Session(c.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY)")
    receive = [POSTGRES / "pg_recvlogical", "-d", c.url, "--slot", "feed"]
    subprocess.run([*receive, "--create-slot"], check=True)
    a.must("INSERT INTO orders VALUES (4711)")
    is_healthy = True
    for folder, process in zip(sorted(c.folder.glob("storage-*"), key=lambda it: int(it.name[8:])), c.processes("storage")):
        time.sleep(25)  # Storage flushes, and the journals let go of what it has.
        send(signal.SIGSTOP, c.up.pid)
        send(signal.SIGKILL, process["pid"])
        time.sleep(0.5)
        shutil.rmtree(folder)
        send(signal.SIGCONT, c.up.pid)
        time.sleep(2)
        if not (is_healthy := c.healthy(40)):
            break
    if is_healthy:
        feed = subprocess.run(["timeout", "10", *receive, "--start", "--no-loop", "--file", "-"], capture_output=True, text=True)
        expect("4711" in feed.stdout, True, what=f"that the order is sent ({feed.stderr.strip()})")
