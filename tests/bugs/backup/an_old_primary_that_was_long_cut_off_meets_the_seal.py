"""S1: An old primary that was cut off from the store until it lost the backup's changes (a day, or `--slot-disk`) is never sealed.
Its `backup --follow`, kept running as documented, reaches the sealed backup again, ends with "no longer has the changes", and leaves it open.

Promise: D356.
Cause: as in an_old_primary_meets_the_seal_within_a_second_at_any_interval.py. `copy_stream` even reads the seal's head, and ignores it.
Seen: 3 of 3.
Control: with CONTROL=1 little is written during the outage.
"""
# Expected to fail until its bug is fixed.
import os
import threading
import time

from _bucket import Bucket
from _standby import Pair
from rig import Session, cluster, expect

PATH = "s3://bucket/march"
is_cut = threading.Event()
near, far = Bucket(), Bucket(lambda method, name: "reset" if is_cut.is_set() else None)
far.files = near.files

with cluster(slot_disk=1, storage_memory=64) as primary, cluster(gateways=1, journals=1, checkers=1) as standby:
    session = Session(primary.url)
    session.must("CREATE TABLE orders AS SELECT n, '' AS note FROM generate_series(1, 20000) n")
    commands = [far.start("backup", "--dir", primary.folder, "--to", PATH, "--follow"),
                near.start("restore", "--dir", standby.folder, "--from", PATH, "--follow")]
    try:
        Pair(primary.folder.parent, primary, standby).await_standby()
        is_cut.set()
        assert near.start("promote", "--dir", standby.folder, "--from", PATH).wait() == 0
        for _ in range(0 if os.environ.get("CONTROL") else 30):
            session.must("UPDATE orders SET note = md5(random()::text) || md5(random()::text) || md5(random()::text)")
            time.sleep(0.5)
        time.sleep(5)
        is_cut.clear()
        time.sleep(10)
    finally:
        for command in commands:
            command.kill()
    last_words = commands[0].stdout.read().splitlines()[-1]
    expect(session("INSERT INTO orders VALUES (0)"), "25006", what=f"an insert at the old primary ({last_words})")
