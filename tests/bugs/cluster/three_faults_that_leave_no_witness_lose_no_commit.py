"""S1: Three faults together lose commits unnoticed. One machine is out of touch, a second is put back to a snapshot that has its memory, and the third dies before the first has heard from either. If any process that saw those commits survives, the cluster stops and says so instead.

No protocol can prevent that and also survive the death of one machine: see "A machine that is put back" in journal/one-history.md, and journal/a-second-history.md.
Here the snapshot is the machine's directory and the memory in which its logs' witnesses are kept. Its other processes are killed, so they forget too.
"""
# Slow set: takes long.
import os
import shutil
import signal
import time

from _machines import answer_at, fleet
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
    clone.signal(signal.SIGCONT)
    laggard.signal(signal.SIGCONT)
    time.sleep(8)
    answers = {answer_at(laggard.url, "SELECT count(*) FROM orders") for _ in range(3)}
    expect({it for it in answers if isinstance(it, int)}, {50}, set(), what=f"the counts of 50 acknowledged orders in {answers}")
