"""S5: A read of one row waits 2 s for each exchange with storage, so one through an index is answered after 3 s and more.

Promise 3, and the fault test's `ReadLimit`, allow a read 2 s in all. `Database::read` (crates/commit/transaction/src/database.rs) gives
each lookup 2 s less `State::waited`, and only the waits for admission, for the snapshot and for the catalog are added to that, never a
lookup's own (`Transaction` in crates/commit/transaction/src/state.rs). An index entry and then its row may so take 1.95 s each, which
would explain the reads of 2.6 to 3.1 s that the fault test has seen. Add the time for which a lookup went unanswered to `waited`.

Here the storage of one range is paused for 1.6 s, and that of the other for 3.2 s.

Run alone, since it judges a time.
"""
# Slow set: judges a time.
from rig import *

with cluster(subscribers=6, gateway_cache=0) as c:
    setup = Session(c.url)
    setup.must("CREATE TABLE fans (id int PRIMARY KEY, name text UNIQUE, city text)",
               "INSERT INTO fans SELECT n, 'fan ' || n, 'Leeds' FROM generate_series(1, 24) n")
    queries = [(Session(c.url), f"SELECT city FROM fans WHERE name = 'fan {n}'") for n in range(1, 25)]
    assert all(session(query) == "Leeds" for session, query in queries)
    trios = {}
    for process in c.processes("storage"):
        trios.setdefault(tuple(process["ranges"]), []).append(process["pid"])
    first, second = trios.values()

    def timed(session, query):
        began = time.monotonic()
        answer = session(query)
        return time.monotonic() - began, answer

    send(signal.SIGSTOP, *first, *second)
    reads = [meanwhile(timed, *query) for query in queries]
    for trio in (first, second):
        time.sleep(1.6)
        send(signal.SIGCONT, *trio)
    seconds, answer = max(read.result() for read in reads)
    if seconds > 2.5:
        raise Bug(f"a read of one row gave {answer!r} after {seconds:.2f} s")
