"""S4: While one machine is down for maintenance, one crash of a sequencer process on another stops all reads and commits until an operator runs `force-rejoin`.

Two of three replicas run, with sound disks. The supervisor restarts the process within milliseconds, and it then waits for the machine that is down, for as long as that takes.
With a dead machine in place of the maintenance it is for ever, since placement needs the sequencer to replace it. docs/promises.md admits this under "Beyond one failure".

Cause: `Group::open` (crates/base/consensus/src/group.rs) starts every replica in recovery, since its disk might be an old copy, and `Recovery::has_heard_enough` (group/recovery.rs) wants every voter.
Fix: a disk cannot have been swapped under a supervisor that has held it open all along. Let the supervisor vouch for a process that it restarts, for example
by a token that the replica had stored when it last rejoined and the end of the log that it last reported.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, "storage = 1") as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    [victim] = [it["pid"] for it in f.processes("sequencer") if it["machine"] == f[1].host]
    f[0].do("maintenance", f[2].host, "--minutes=90").check_returncode()
    f[2].signal(signal.SIGTERM)
    time.sleep(4)
    session.must("INSERT INTO orders VALUES (1)")

    send(signal.SIGKILL, victim)
    time.sleep(1)
    end = time.monotonic() + 45
    while (answer := session("SELECT count(*) FROM orders")) != 1 and time.monotonic() < end:
        time.sleep(0.5)
    expect(answer, 1, what="a read, 45 s after the process was restarted")
