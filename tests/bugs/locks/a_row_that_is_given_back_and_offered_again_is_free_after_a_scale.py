"""S2: While `scale` changes the checkers, a row that `ROLLBACK TO` has freed can stay locked until its transaction ends, if that goes on with `LIMIT 1 FOR UPDATE SKIP LOCKED` and takes another row.

Promises: D37, and the second rule of locks in docs/isolation.md. Others skip the row, get 55P03 for it, or wait. It takes no fault.

Cause, by reading: 8ca24b49 repeats to the next checker the releases that missed a transfer. But `Checkers::ask` (crates/commit/transaction/src/locks/checkers.rs)
forgets them for every key of a `Question::Pick`, although those are only candidates. The old checker answers `Moved`, nothing is repeated, the gateway vouches for the lock, and the new pick takes another row.

It is a variant that the fix missed, and no regression. With CONTROL=1 nothing is scaled.
"""
# Slow set: takes long, depends on a race.
import itertools

from rig import *

over, stuck = threading.Event(), []


def work(urls, number):
    worker, other = Session(urls[number % 2]), Session(urls[1 - number % 2])
    while not over.is_set():
        kept, first, second = (1000 * part + 20 * number + random.randrange(20) for part in random.sample(range(8), 3))
        both = f"SELECT id FROM jobs WHERE id IN ({first}, {second})"
        answers = [worker(step) for step in ["BEGIN", f"SELECT id FROM jobs WHERE id = {kept} FOR UPDATE", "SAVEPOINT s", f"{both} FOR UPDATE",
                                             f"ROLLBACK TO s; {both} ORDER BY id = {second} LIMIT 1 FOR UPDATE SKIP LOCKED"]]
        probe = f"SELECT id FROM jobs WHERE id = {second} FOR UPDATE SKIP LOCKED"
        if answers[-1] == first and other.rows(probe) == []:
            time.sleep(3)
            if other.rows(probe) == []:
                stuck.append(second)
                over.set()
        worker.must("ROLLBACK")


with server() as c:
    Session(c.url).must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(0, 7999)")
    clients = [meanwhile(work, c.urls, number) for number in range(12)]
    counts, deadline = itertools.cycle([3, 1, 4, 2]), time.monotonic() + 40
    while time.monotonic() < deadline and not over.wait(0.05):
        if not os.environ.get("CONTROL") and not os.environ.get("ON_POSTGRES"):
            c.do("scale", f"--checkers={next(counts)}").check_returncode()
    over.set()
    for client in clients:
        client.result(30)
    expect(stuck, [], what="the rows that were still skipped 3 s after their rollback")
