"""S4: After three faults have lost commits, the machine that has them returns. Its sequencer fails an assertion again and again, where it should stay up and raise the alarm.

Both histories have entries of one term at one index, so Raft takes the machine's log for the leader's. This describes 95166280.
"""
# Slow set: takes long, depends on a race.
import os
import shutil
import signal
import time

from _images import await_named
from _machines import fleet
from rig import Session, expect, send

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
OTHERS = ("storage", "router", "checker", "gateway")
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    laggard, other, clone = f.machines
    session = Session(other.url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    time.sleep(3)

    def pids_on(machine, *roles):
        return [it["pid"] for it in f.processes() if it["machine"] == machine.host and it["role"] in roles]

    logs, rest, laggards = pids_on(clone, "journal", "sequencer"), pids_on(clone, *OTHERS), pids_on(laggard, "journal", "sequencer", *OTHERS)
    witnesses = [open(f"/proc/{pid}/fd/0", "r+b", buffering=0) for pid in logs]
    [laggards_witness] = [open(f"/proc/{pid}/fd/0", "r+b", buffering=0) for pid in pids_on(laggard, "sequencer")]

    laggard.signal(signal.SIGSTOP)
    send(signal.SIGKILL, *laggards)
    time.sleep(1)
    clone.signal(signal.SIGSTOP)
    time.sleep(0.2)
    memory = [witness.read() for witness in witnesses]
    shutil.copytree(clone.folder, f.folder / "image", ignore=shutil.ignore_patterns(".s.PGSQL.*"))
    clone.signal(signal.SIGCONT)
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")

    other.kill()
    clone.signal(signal.SIGSTOP)
    send(signal.SIGKILL, *logs, *rest)
    time.sleep(0.5)
    for data in (f.folder / "image").glob("*-[0-9]*"):
        shutil.rmtree(clone.folder / data.name)
        shutil.move(data, clone.folder)
    for witness, words in zip(witnesses, memory):
        os.pwrite(witness.fileno(), words, 0)
    # As if its clock had stood still. A replica that knows of its long silence waits, and then no commit is lost.
    os.utime(laggards_witness.fileno())
    clone.signal(signal.SIGCONT)
    laggard.signal(signal.SIGCONT)
    time.sleep(8)
    other.start()
    expect(other.host in await_named(f, [other]), True, what="whether the alarm names the machine that has returned")
    time.sleep(3)
    expect("panicked" in other.log.read_text(), False, what="whether one of its processes has panicked")
