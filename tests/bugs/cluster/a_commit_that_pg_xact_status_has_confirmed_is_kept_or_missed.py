"""S1: A commit that `pg_xact_status` has called committed, after a 40003, is still dropped with no alarm if all machines but the journals' go back to images (a variant of K2).

The only journal stalls between a commit's entry and its cut, so the client gets 40003. It asks as the documents say, and hears "committed".
Then the power fails, and the other machines are put back to images of a few seconds before. The cluster is healthy, lacks the row, and says "aborted".

Promise: D5 and D146. The journal's page on K2 leaves only commits that were "never acknowledged", for "a few milliseconds". But this answer is how a
client in doubt gets its acknowledgement, and the window lasts as long as the journal stalls.
Cause: `Database::outcome` (crates/commit/transaction/src/commit/outcome.rs) answers from a read, and does not wait for a journal to keep the cut, as `Unacknowledged` does.
0.4.0 has it too, as K2 itself: there the COMMIT succeeds. With CONTROL=1 the journal goes on before the client asks, and the alarm is raised.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *
from _images import *

REST = "checker = 1, sequencer = 1, storage = 1"

with fleet(f"gateway = 1, {REST}", *[f"router = 1, {REST}"] * 2, *["journal = 1"] * 3) as f:
    early, session = f.machines[:3], Session(f[0].url)
    journals, sequencer = ([it["pid"] for it in f.processes(role)] for role in ("journal", "sequencer"))
    session.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "SELECT pg_current_xact_id()")
    time.sleep(3)
    for machine in early:
        machine.signal(signal.SIGSTOP)
    time.sleep(0.02)
    take_images(early)
    for machine in early:
        machine.signal(signal.SIGCONT)
    for _ in range(10):
        send(signal.SIGCONT, *journals)
        time.sleep(2)
        session.must("BEGIN", "INSERT INTO orders VALUES (2)")
        question = f"SELECT pg_xact_status('{session('SELECT pg_current_xact_id()::text')}')"
        # This only makes sure that the journal stalls after the entry and before the cut.
        send(signal.SIGSTOP, *sequencer)
        commit = session.waiting("COMMIT", 0.04)
        send(signal.SIGSTOP, *journals)
        send(signal.SIGCONT, *sequencer)
        # An entry that was not ordered in time ends in 40003 as well, since no journal can keep the cut that made it void.
        if (told := commit.result(60)) != "40001" and answer_at(f[0].url, "SELECT count(*) FROM orders") == 2:
            break
    if os.environ.get("CONTROL"):
        send(signal.SIGCONT, *journals)
        time.sleep(3)
    status = answer_at(f[0].url, question)
    if status == "40001":
        # It has promised nothing yet, and must answer once the journal goes on.
        send(signal.SIGCONT, *journals)
        status = answer_at(f[0].url, question)
    print(f"COMMIT gave {told!r}, and pg_xact_status {status!r}")
    assert status == "committed"
    cut_power(f)
    put_back(early)
    start(f.machines)
    if f.healthy(20):
        now = answer_at(f[0].url, "SELECT count(*) FROM orders"), answer_at(f[0].url, question)
        expect(now, (2, "committed"), what="the orders and the outcome, in a healthy cluster")
    else:
        assert f.status()["losses"], "the cluster is unhealthy for another reason"
