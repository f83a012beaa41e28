"""S5: After it has met a damaged file of a saved snapshot, a storage replica reports as durable what is only in its memory. Journals are trimmed, and old replicas dropped, on that word.

Cause: for such damage `Rocks::locate_damage` (crates/commit/storage/src/engine/rocks.rs) leaves the store open, and so unflushed. `Storage::open` then loads it
again, and `Flusher::start_from` takes all that it finds to be on the disk. It is wrong until the next flush. Fix: flush there.
"""
# Slow set: takes long.
import re
import urllib.request

from rig import *

with cluster(gateway_cache=0) as c:
    writer, reader = Session(c.url), Session(c.url)
    writer.must("CREATE TABLE orders (id integer PRIMARY KEY, body text)", "INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    reader.must("BEGIN", "SELECT count(*) FROM orders")
    writer.must("UPDATE orders SET body = md5(body)")
    while len([it for it in c.folder.glob("storage-*/saved-snapshots/*") if it.name.isdigit()]) < 3:
        time.sleep(1)
    victim, *others = c.processes("storage")

    def metric(name):
        text = urllib.request.urlopen(f"http://{victim['address']}/metrics").read().decode()
        return int(re.search(rf"^\w*storage_{name}\S* (\d+)", text, re.M)[1])

    def crash():
        send(signal.SIGKILL, next(it["pid"] for it in c.processes("storage") if it["node"] == victim["node"]))
        time.sleep(1.5)

    own = max(it for it in c.folder.glob(f"storage-{victim['node']}/saved-snapshots/*/*.sst") if it.stat().st_nlink == 1)
    with open(own, "r+b") as file:
        os.pwrite(file.fileno(), b"damage", own.stat().st_size // 3)
    crash()
    writer.must("INSERT INTO orders VALUES (0)")
    send(signal.SIGSTOP, *[it["pid"] for it in others])
    reader("SELECT max(body) FROM orders")
    send(signal.SIGCONT, *[it["pid"] for it in others])
    assert metric("corruptions_total") > 0
    reported = metric("durable_epoch")
    crash()
    expect(max(0, reported - metric("durable_epoch")), 0, what="how many epochs that were called durable a crash has taken")
