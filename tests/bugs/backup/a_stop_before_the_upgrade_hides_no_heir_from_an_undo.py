"""S1: Until `ledgerline upgrade` has run, a `backup --stop` after `demote` lets both `demote --undo` and `promote` succeed, so two clusters take commits.

Promises: D156 and D357.
Cause: at cluster version 8 only its slot leads an undo to the backup, and `--stop` dropped that without naming an heir.
Control: with CONTROL=1 the backup is not stopped.
"""
# Slow set: takes long.
from _standby import Pair
from _upgrade import upgraded_cluster
from rig import *


def opened(order):
    with (upgraded_cluster(lambda session: None) as (primary, _), scratch() as folder,
          Cluster(folder / "standby", gateways=1, journals=1, checkers=1) as standby):
        p = Pair(folder, primary, standby)
        try:
            p.start("backup")
            p.start("restore")
            p.await_standby()
            primary.do("demote", "--to", p.archive).check_returncode()
            steps = dict(stop=lambda: primary.do("backup", "--stop", "--to", p.archive), undo=lambda: primary.do("demote", "--undo"), promote=p.promote)
            codes = {step: steps[step]().returncode for step in order.split() if step != "stop" or not os.environ.get("CONTROL")}
            return order, [codes["undo"], codes["promote"]].count(0), 1
        finally:
            p.kill("backup")
            p.kill("restore")


expect_all(opened("stop undo promote"), opened("promote stop undo"))
