"""S2: A commit that a reader has seen, but that was never acknowledged, is dropped with no alarm if the power fails and all machines but the journals' go back to images (K2).

The only journal stalls between a commit's entry and its cut. The writer is still waiting when another session reads its row.
Promise: D146. Cause: only the writer waits for a journal to keep the cut. See journal/bugs/a-reader-saw-a-commit-that-images-dropped.md.
With CONTROL=1 the journal goes on before the power fails, and the alarm is raised.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *
from _images import *

REST, COUNT = "checker = 1, sequencer = 1, storage = 1", "SELECT count(*) FROM orders"

with fleet(f"gateway = 1, {REST}", *[f"router = 1, {REST}"] * 2, *["journal = 1"] * 3) as f:
    early, writer, reader = f.machines[:3], Session(f[0].url), Session(f[0].url)
    journals, sequencer = ([it["pid"] for it in f.processes(role)] for role in ("journal", "sequencer"))
    writer.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (0)")
    time.sleep(3)
    for machine in early:
        machine.signal(signal.SIGSTOP)
    time.sleep(0.02)
    take_images(early)
    for machine in early:
        machine.signal(signal.SIGCONT)
    for id in range(1, 11):
        time.sleep(2)
        before = answer_at(f[0].url, COUNT)
        writer.must("BEGIN", f"INSERT INTO orders VALUES ({id})")
        # This only makes sure that the journal stalls after the entry and before the cut.
        send(signal.SIGSTOP, *sequencer)
        commit = writer.waiting("COMMIT", 0.04)
        send(signal.SIGSTOP, *journals)
        send(signal.SIGCONT, *sequencer)
        time.sleep(0.5)
        if (seen := reader(COUNT)) == before + 1:
            break
        send(signal.SIGCONT, *journals)
        commit.result(60)
        seen = answer_at(f[0].url, COUNT)
    assert seen > 1, "no commit was seen"
    if os.environ.get("CONTROL"):
        send(signal.SIGCONT, *journals)
        time.sleep(3)
    cut_power(f)
    put_back(early)
    start(f.machines)
    if f.healthy(20):
        expect(answer_at(f[0].url, COUNT), seen, what="the orders that a reader had seen, in a healthy cluster")
    else:
        assert f.status()["losses"], "the cluster is unhealthy for another reason"
