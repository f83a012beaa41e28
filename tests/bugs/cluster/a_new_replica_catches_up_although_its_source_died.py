"""S4: A new replica of the sequencer or of a journal never catches up if the peer that it chose to copy from dies, so its group stays short for good.

`Group::recover` (crates/base/consensus/src/group/recovery.rs) copies only from `Recovery::best`. Once it has heard enough, `take_status`
keeps each peer's lowest answer, so the dead peer's stays the best for ever, although the others answer every probe with later logs.
The simulator found it with one fault: a machine was lost a millisecond after it had answered. The window lasts until the copy is
done, which takes longer for a journal. Keep the lowest answers as the goal, but copy from any peer whose latest answer is at least
that recent, and prefer one that still answers.

Here a machine is to be replaced, and dies just after its successor has heard from it. The others are held up for a few seconds,
only to widen that window. Their logs are then all alike, and the highest id counts as the best.
"""
# Slow set: takes long.
from rig import *
from _machines import *

REST = "gateway = 1, checker = 1, journal = 1, router = 1, storage = 1", "checker = 1, journal = 1, router = 1, storage = 1", "journal = 1, storage = 1"
with fleet(*REST, *["sequencer = 1"] * 3, "") as f:
    sequencers = f.processes("sequencer")
    *others, last = sorted(sequencers, key=lambda p: p["node"])
    old, new, others = f.machine_of(last), f[6], [p["pid"] for p in others]
    old.roles, new.roles = "", "sequencer = 1"
    f.write_file()
    scaling = meanwhile(lambda: f[0].do("scale", "--file", f.file, timeout=100))
    while len(f.processes("sequencer")) < 4:
        assert not scaling.done(), scaling.result().stderr
        time.sleep(0.1)
    time.sleep(1)

    with hung_disk(*others):
        time.sleep(1.5)
        send(signal.SIGSTOP, *others)
        new.start()
        began = time.time()
        while not any(p["machine"] == new.host and p["state"] == "rejoining" for p in f.processes("sequencer")):
            assert time.time() - began < 25, "the new replica never started"
        time.sleep(0.5)
        old.kill()
        send(signal.SIGCONT, *others)
        time.sleep(1.5)

    def state():
        return next(p["state"] for p in f.processes("sequencer") if p["machine"] == new.host)

    began = time.time()
    while state() != "ready" and time.time() - began < 45:
        time.sleep(1)
    assert Session(f[0].url)("CREATE TABLE t ()") == -1, "the other two do not commit"
    expect(state(), "ready", what="the new replica, 45 s after its source died")
