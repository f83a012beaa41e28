"""S5: After the store has been out of reach for a while, `restore --until` refuses every time of that outage, although `--follow`
ran throughout, the cluster was healthy, and the backup has all commits.

Promise: D71, whose only exception is "times at which `--follow` was not running", and D190.
Cause: `Target::outlast` in crates/operate/ledgerline/src/backups/standby.rs calls `backup::follow` anew after each failed request, and
the marks that were waiting for their segment (`Follower::marks`, which has room for hours) are dropped with the old one.
Seen: 3 of 3.
Control: with CONTROL=1 no request fails.
"""
# Expected to fail until its bug is fixed.
import datetime
import os
import threading
import time

from _bucket import Bucket
from rig import Session, cluster, expect

PATH = "s3://bucket/monday"
is_down = threading.Event()
bucket = Bucket(lambda method, name: "reset" if is_down.is_set() and not os.environ.get("CONTROL") else None)

with cluster() as c:
    session = Session(c.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    command = bucket.start("backup", "--dir", c.folder, "--to", PATH, "--follow")
    try:
        assert any("Later commits are added" in line for line in command.stdout)
        is_down.set()
        time.sleep(2)
        session.must("INSERT INTO orders VALUES (1)")
        moment = datetime.datetime.now(datetime.timezone.utc)
        time.sleep(2)
        session.must("DELETE FROM orders")
        time.sleep(6)
        is_down.clear()
        time.sleep(8)
        assert command.poll() is None, command.stdout.read()
        said, _ = bucket.start("restore", "--dir", c.folder, "--from", PATH, "--table", "orders", "--until", moment).communicate()
    finally:
        command.kill()
    expect(session("SELECT count(*) FROM orders_restored"), 1, what=f"the restored orders ({said.strip()})")
