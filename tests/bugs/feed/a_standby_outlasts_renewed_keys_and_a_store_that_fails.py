"""S4: The two commands that feed a standby must go on, unaided, through an outage of their store and a renewal of their machines' keys.

Before release 0.4, `backup --follow` ended at the first, and kept its revoked key for ever after the second.
"""
# Slow set: takes long.
import contextlib
import random
import time

from _bucket import Bucket
from _machines import THREE, Fleet
from rig import Session, expect, expect_all, ledgerline, scratch

ARCHIVE, failing_share = "s3://bucket/march", 0


@contextlib.contextmanager
def fleet_with_keys():
    with scratch() as folder:
        f = Fleet(folder, THREE, ())
        ledgerline("certificates", "--out", folder / "keys", "--file", f.file).check_returncode()
        for machine in f.machines:
            machine.words = lambda plain=machine.words: [*plain(), "--credentials", folder / "keys"]
        try:
            f.create()
            assert f.healthy(30)
            yield f
        finally:
            for machine in f.machines:
                machine.kill()


def log_in(f):
    return Session(f[0].url, password=(f.folder / "keys" / "password").read_text().strip())


def renew_first_key(f):
    ledgerline("certificates", "--out", f.folder / "keys", "--renew", f[0].host).check_returncode()
    for machine in f.machines:
        machine.kill()
        machine.start()
        assert f.healthy(60)


def has_caught_up(standby):
    began = time.monotonic()
    while time.monotonic() < began + 60:
        lags = [float(line.split(", ")[1].split()[0]) for line in standby.status()["warnings"] if "is a standby" in line]
        if lags and lags[0] + 0.1 < time.monotonic() - began:
            return True
        time.sleep(0.3)
    return False


bucket = Bucket(lambda *_: random.choice(["500", "500 after storing", "reset"]) if random.random() < failing_share else None)
with fleet_with_keys() as primary, fleet_with_keys() as standby, contextlib.ExitStack() as ends:
    log_in(primary).must("CREATE TABLE orders (id int PRIMARY KEY)")
    commands = [bucket.start("backup", "--follow", "--dir", primary[0].folder, "--to", ARCHIVE),
                bucket.start("restore", "--follow", "--dir", standby[0].folder, "--from", ARCHIVE)]
    for command in commands:
        ends.callback(command.kill)
    assert has_caught_up(standby)
    usual, bucket.hitch = bucket.hitch, lambda *_: "reset"
    log_in(primary).must("INSERT INTO orders VALUES (1)")
    time.sleep(6)
    bucket.hitch, failing_share = usual, 0.3
    renew_first_key(primary)
    renew_first_key(standby)
    log_in(primary).must("INSERT INTO orders VALUES (2)")
    expect_all(("whether the standby has caught up", has_caught_up(standby), True), ("the commands' exits", [it.poll() for it in commands], [None, None]))
    promotion = bucket.start("promote", "--dir", standby[1].folder, "--from", ARCHIVE)
    expect(promotion.wait(60), 0, what="the promotion")
    expect(log_in(standby)("SELECT sum(id) FROM orders"), 3)
