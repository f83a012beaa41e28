"""S5: A storage process that finds its files corrupt when it starts erases its whole replica, and the alert `LedgerlineCorruption` cannot fire: its metric stays 0.

docs/monitoring.md says that it fires when "storage has found its files corrupt". So a failing disk, in the case where most is thrown away, raises no alarm.

Cause: `Rocks::open` (crates/commit/storage/src/engine/rocks.rs) erases and only logs. The counter rises only in `Storage::mend` (crates/commit/storage/src/node.rs).
Fix: count it. The rule in deploy/monitoring/alerts.yml takes an `increase`, so it must also catch a counter that starts at 1.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 50000) g")
    victim = c.processes("storage")[0]
    files = lambda: list(Path(victim["data_dir"]).glob("rows/*.sst"))
    end = time.monotonic() + 60
    while not files() and time.monotonic() < end:
        time.sleep(1)
    time.sleep(3)
    send(signal.SIGSTOP, victim["pid"])
    assert files()
    for file in files():
        content = bytearray(file.read_bytes())
        content[-4] ^= 1
        file.write_bytes(content)
    send(signal.SIGKILL, victim["pid"])
    time.sleep(2)
    assert c.healthy() and "corrupt" in c.log.read_text().lower()
    counted = sum(value for name, value in c.processes("storage")[0]["metrics"].items() if "corrupt" in name)
    expect(counted > 0, True, what="whether any metric tells of the corruption")
