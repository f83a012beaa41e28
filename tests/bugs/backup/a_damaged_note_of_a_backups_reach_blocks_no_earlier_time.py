"""S5: One flipped bit in a continuous backup's small `.reach` file makes every restore fail, even with `--until`, although all rows and commits are sound.

If that file is missing altogether, the same `--until` works. The error does not say so.

Promises: D347, D71.
Cause: `Snapshot::open` in crates/operate/backup/src/snapshot.rs passes on the error of `Store::reach` before it knows whether it needs the file.
Seen 3 of 3. Control: with CONTROL=1 the file is deleted instead.
"""
# Expected to fail until its bug is fixed.
from datetime import datetime, timezone

from _follow import following
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    session, archive = Session(c.url), folder / "backup"
    session.must("CREATE TABLE orders AS SELECT 1 AS id")
    with following(c, archive):
        time.sleep(1)
        moment = datetime.now(timezone.utc).isoformat()
        time.sleep(3)
    reach, = archive.rglob("*.reach")
    data = bytearray(reach.read_bytes())
    data[len(data) // 2] ^= 1
    reach.unlink() if os.environ.get("CONTROL") else reach.write_bytes(data)
    restore = c.do("restore", "--from", archive, "--table", "orders", "--until", moment)
    expect(session("TABLE orders_restored"), 1, what=f"the restored row ({restore.stderr.strip()})")
