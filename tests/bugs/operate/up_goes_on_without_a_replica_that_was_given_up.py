"""S4: Under `up`, a replica that `force-rejoin` gave up, and that has one entry more than its group, stops the whole cluster at every start.

The supervisor stopped all its processes for such a replica, as it should on one machine of many. It was seen at commit 7dcd663.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE TABLE orders (id integer PRIMARY KEY)")
    replicas = c.processes("sequencer")
    leader = next(it for it in replicas if it["leader"])
    followers = [it for it in replicas if it is not leader]
    # The leader writes cuts that nobody else gets.
    send(signal.SIGSTOP, *[it["pid"] for it in followers])
    time.sleep(0.15)
    send(signal.SIGSTOP, leader["pid"])
    for follower in followers:
        # Without its witness, it restarts as after a loss of power.
        os.truncate(f"/proc/{follower['pid']}/fd/0", 0)
        send(signal.SIGKILL, follower["pid"])
    time.sleep(2)
    c.do("force-rejoin", *[it["node"] for it in followers]).check_returncode()
    time.sleep(2)
    Session(c.url).must("INSERT INTO orders VALUES (1)")
    send(signal.SIGCONT, leader["pid"])
    time.sleep(3)
    assert "entries that were lost" in c.log.read_text(), "the leader had no entry of its own"
    expect(c.up.poll(), None, what="the exit status of `up`")
    expect(Session(c.url)("SELECT count(*) FROM orders"), 1)
