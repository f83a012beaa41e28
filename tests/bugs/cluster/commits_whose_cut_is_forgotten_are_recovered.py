"""S1: A commit is acknowledged by its cut alone, so it could be lost if all but the journals go back to images from before that cut.

A guard for journal/recovering-uncovered-entries.md. It has never been seen to fail.
The journals are frozen between the entries and their cut, so none of them hears of that cut, and nothing is left to raise the alarm.

Promises: B1, B2.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _images import cut_power, put_back, start, take_images
from _machines import fleet

REST = "sequencer = 1, storage = 1"
BUYERS = 6


def has_judged_a_commit() -> bool:
    with fleet(f"gateway = 1, checker = 1, {REST}", *[f"router = 1, checker = 1, {REST}"] * 2, *["journal = 1"] * 3) as f:
        admin, buyers, early = Session(f[0].url), [Session(f[0].url) for _ in range(BUYERS)], f.machines[:3]
        admin.must("CREATE TABLE stock (id int PRIMARY KEY, unsold int CHECK (unsold >= 0))", "INSERT INTO stock VALUES (1, 100)",
                   "CREATE TABLE orders (id int PRIMARY KEY)")
        journals, sequencer = ([it["pid"] for it in f.processes(role)] for role in ("journal", "sequencer"))
        time.sleep(3)
        for number, buyer in enumerate(buyers):
            buyer.must("BEGIN", f"INSERT INTO orders VALUES ({number})", "UPDATE stock SET unsold = unsold - 1 WHERE id = 1")
        send(signal.SIGSTOP, *sequencer)
        commits = [meanwhile(buyer, "COMMIT") for buyer in buyers]
        time.sleep(0.15)
        send(signal.SIGSTOP, *journals)
        for machine in early:
            machine.signal(signal.SIGSTOP)
        take_images(early)
        for machine in early:
            machine.signal(signal.SIGCONT)
        told = [commit.result(60) for commit in commits]
        cut_power(f)
        put_back(early)
        start(f.machines)
        print("the buyers were told", told)
        expect(f.healthy(60), True, what=f"whether the cluster serves, whose losses are {f.status()['losses']}")
        after = Session(f[0].url)
        kept = {number for number, in after.rows("SELECT id FROM orders")}
        expect_all(("the acknowledged orders that are gone", [n for n, it in enumerate(told) if it == -1 and n not in kept], []),
                   ("the failed orders that are there", [n for n, it in enumerate(told) if it == "40001" and n in kept], []),
                   ("the stock", after("SELECT unsold FROM stock"), 100 - len(kept)))
        return -1 in told


# A round in which the journals were frozen too soon is judged too, but has no acknowledged commit to lose.
assert any(has_judged_a_commit() for _ in range(5)), "no commit was acknowledged"
