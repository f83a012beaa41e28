"""S1: A snapshot of a running machine, with its memory, is taken while a second machine is out of touch. If the first is put back to it, and the third dies before the second has heard from either, the commits in between are lost.

No protocol can prevent that and also survive the death of one machine: see "A machine that is put back" in journal/one-history.md.
Here the snapshot is the machine's directory and the memory in which its logs' witnesses are kept.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    laggard, other, clone = f.machines
    session = Session(other.url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    time.sleep(3)
    pids_on = lambda machine, *roles: [it["pid"] for it in f.processes() if it["machine"] == machine.host and it["role"] in roles]
    logs, stores, laggards = pids_on(clone, "journal", "sequencer"), pids_on(clone, "storage"), pids_on(laggard, "journal", "sequencer", "storage")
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
    send(signal.SIGKILL, *logs, *stores)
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
