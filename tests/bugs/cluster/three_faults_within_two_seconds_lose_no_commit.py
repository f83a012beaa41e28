"""S1: Acknowledged commits are lost unnoticed if one machine is put back to a snapshot that has its memory, and a second dies, within 2 s while the third is cut off. So they are if all three are put back with their memory.

Three replicas cannot prevent that and also survive one death: see "What three replicas cannot tell apart" in journal/every-witness-is-heard.md.
The scene takes longer than 2 s to set, so it stops the third machine's clock meanwhile. CONTROL=1 lets that clock run.
"""
# Expected to fail until its bug is fixed.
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
    if not os.environ.get("CONTROL"):
        os.utime(laggards_witness.fileno())
    clone.signal(signal.SIGCONT)
    laggard.signal(signal.SIGCONT)
    time.sleep(8)
    answers = {answer_at(laggard.url, "SELECT count(*) FROM orders") for _ in range(3)}
    expect({it for it in answers if isinstance(it, int)}, {50}, set(), what=f"the counts of 50 acknowledged orders in {answers}")
