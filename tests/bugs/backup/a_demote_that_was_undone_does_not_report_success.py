"""S1: A `demote` that is still waiting when the switch is called off later says "The cluster takes no more commits, and … has them
all" and ends with 0, although the cluster is open and has taken commits since. The `promote` that follows it loses those.

`demote` waits for as long as `backup --follow` is held up, with all commits stopped, so that is just when somebody else
opens the cluster again by `demote --undo`. The waiting command keeps the epoch that it noted at its start, and seals the backup as soon
as that has come so far.

Promise: D156 and D357 (after `demote` the standby lacks nothing; it returns once the backup has the last commit).
Cause: `demote` in crates/operate/backup/src/standby.rs never looks at the standing or the slot again after it has taken `last`.
Seen: 3 of 3.
Control: with CONTROL=1 nobody undoes anything.
"""
# Expected to fail until its bug is fixed.
import os
import signal
import time

from _standby import pair
from rig import Session, expect, meanwhile, send

with pair() as p:
    session, acknowledged = Session(p.primary.url), []
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    send(signal.SIGSTOP, p.commands["backup"].pid)
    demotion = meanwhile(lambda: p.primary.do("demote", "--to", p.archive, timeout=30))
    while session("DELETE FROM orders WHERE id = 0; INSERT INTO orders VALUES (0)") != "25006":
        assert not demotion.done(), demotion.result()
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        p.primary.do("demote", "--undo")
    send(signal.SIGCONT, p.commands["backup"].pid)
    for order in range(1, 300):
        if session(f"INSERT INTO orders VALUES ({order})") == 1:
            acknowledged.append(order)
        time.sleep(0.01)
    # To fail, or to go on waiting, would both be right.
    if not demotion.exception() and demotion.result().returncode == 0:
        print(demotion.result().stdout.strip())
        p.promote().check_returncode()
        kept = {order for order, in Session(p.standby.url).rows("SELECT id FROM orders")}
        expect(len(set(acknowledged) - kept), 0, what="acknowledged orders that the standby lacks after `demote` and `promote`")
