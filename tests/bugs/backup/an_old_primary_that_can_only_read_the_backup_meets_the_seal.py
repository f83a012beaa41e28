"""S1: An old primary whose writes to the store fail goes on acknowledging commits after `promote`, although it can read the seal.

Promise: D356.
"""
# Slow set: judges a time.
from _bucket import Bucket
from _standby import Pair
from rig import *

PATH = "s3://bucket/march"
is_full = threading.Event()
near, far = Bucket(), Bucket(lambda method, name: "500" if is_full.is_set() else None)
far.files = near.files

with cluster() as primary, cluster(gateways=1, journals=1, checkers=1) as standby:
    session = Session(primary.url)
    session.must("CREATE TABLE orders (id int)")
    commands = [far.start("backup", "--dir", primary.folder, "--to", PATH, "--follow"),
                near.start("restore", "--dir", standby.folder, "--from", PATH, "--follow")]
    try:
        Pair(primary.folder.parent, primary, standby).await_standby()
        is_full.set()
        assert near.start("promote", "--dir", standby.folder, "--from", PATH, "--primary-is-down").wait() == 0
        time.sleep(1)
        expect(session("INSERT INTO orders VALUES (1)"), "25006", what="an insert at the old primary, a second after the promotion")
    finally:
        for command in commands:
            command.kill()
