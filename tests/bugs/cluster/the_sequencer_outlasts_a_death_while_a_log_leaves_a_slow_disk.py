"""S4: If one machine dies just as a replica of the sequencer is moved off another's slow disk, the whole cluster stays down, and `force-rejoin` cannot help.

It breaks D6, D9 and D105. The cluster serves again once a machine runs under the dead one's name, even with an empty disk. The runbook's "Lost quorum" does not say so.

Cause: a slow replica answers no heartbeat until it has synced the change that adds its successor as a learner (`Log::set_state`). So `next_members`
(crates/base/consensus/src/group/membership.rs) takes it for dead, and removes it first. The group has two voters until the successor has started
and caught up, and `Recovery::has_heard_enough` (recovery.rs) forces no group that has lost one of two.

That takes about 0.1 s on loopback. Here the successor's supervisor is held up for the moment, so that the death falls into it.
Seen in 3 of 3 runs. With CONTROL=1 the machine dies ten seconds later, and the cluster serves on.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _slow_disk import *

with fleet(*BACK, "gateway = 1, storage = 1") as f:
    count = lambda: answer_at(f[3].url, "SELECT count(*) FROM orders")

    def serves_within(seconds):
        deadline = time.monotonic() + seconds
        while count() != 50 and time.monotonic() < deadline:
            time.sleep(1)
        return count() == 50

    Session(f[3].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders SELECT generate_series(1, 50)")
    slow = follower(f)
    send(signal.SIGSTOP, f[3].run.pid)
    with crawling_disk(slow["pid"]):
        await_leaving(f, slow)
        time.sleep(1)
    if os.environ.get("CONTROL"):
        send(signal.SIGCONT, f[3].run.pid)
        time.sleep(10)
    f.machine_of(follower(f)).kill()
    send(signal.SIGCONT, f[3].run.pid)

    if not serves_within(90):
        print("90 s after the death:", f.status()["problems"])
        # Only a replica that has restarted can be forced.
        for machine in [it for it in f.machines if it.run]:
            machine.kill()
            machine.start()
        time.sleep(5)
        forced = f[3].do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining" and not it["metrics"]["raft_forgotten"]])
        if not serves_within(20):
            raise Bug(f"after `force-rejoin` has ended with {forced.returncode}, a read gets {count()!r}, and `status` says {f.status()['problems'][0]!r}")
