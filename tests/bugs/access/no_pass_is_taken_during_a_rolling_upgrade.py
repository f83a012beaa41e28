"""S3: A gateway of 0.4.1, whose binary LEDGERLINE_0_4_1 names, does not wait for passes. So its REVOKE could return while a new gateway has one.

Promises: D82, D185.
"""
# Slow set: takes long.
import _machines
import rig
from rig import *
from _machines import THREE, fleet
from _passes import *

NEW = rig.BINARY


def restart(machine):
    machine.run.terminate()
    machine.run.wait()
    machine.start()
    time.sleep(1)
    assert f.healthy()


rig.BINARY = _machines.BINARY = os.environ["LEDGERLINE_0_4_1"]
with fleet(*THREE, "gateway = 1", tuning=["--gateway-threads=1"]) as f:
    old, holder = Session(f[0].url), f[3]
    old.must(*SCHEMA)
    rig.BINARY = _machines.BINARY = NEW
    restart(holder)
    eve = Session(holder.url, user="eve")
    eve.must("BEGIN", *[READ] * 600)
    holder.signal(signal.SIGSTOP)
    old.must(REVOKE)
    holder.signal(signal.SIGCONT)
    expect_all(("the next statement", eve(READ), "42501"), ("statements that went by a pass", total(f, "gateway_passed_statements_total"), 0))

    eve.must("ROLLBACK")
    for machine in f.machines[:3]:
        restart(machine)
    f[0].do("upgrade").check_returncode()
    new = Session(f[0].url)
    new.must(GRANT)
    eve = with_pass(f, holder.url)
    holder.signal(signal.SIGSTOP)
    expect(new(REVOKE), "40003", what="the REVOKE after the upgrade, while the holder is frozen")
