"""S1: whole transactions on a hot row could be lost or answered wrongly while two releases run side by side, or as the cluster's version rises.

A guard, which has never been seen to fail. It begins on LEDGERLINE_0_4_1. SEED chooses the transactions and the order of the machines.

Promises: B2, B4, B5, D144.
"""
# Slow set: takes long, depends on a race.
import _machines
import rig
from _machines import *
from _tickets import SEED, tickets

rig.BINARY = _machines.BINARY = os.environ["LEDGERLINE_0_4_1"]
with fleet(*THREE, "gateway = 1", tuning=["--gateway-threads=1"]) as f:
    with tickets([f[0].url, f[3].url]):
        rig.BINARY = _machines.BINARY = BINARY
        for machine in random.Random(SEED).sample(f.machines, len(f.machines)):
            time.sleep(2)
            machine.kill()
            machine.start()
            assert f.healthy(), f.status()["problems"]
        time.sleep(2)
        f[0].do("upgrade").check_returncode()
        time.sleep(4)
    expect(f[0].do("verify").returncode, 0, what="verify")
