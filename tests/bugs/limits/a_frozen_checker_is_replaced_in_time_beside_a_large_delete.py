"""S4: If a checker freezes while any transaction holds many row locks, even an idle one, all commits stop for 10 s for each million locks. Here that is 8 s, and an insert into another table at another gateway gets 40001.

A standby is ready all the while. A machine that loses its power or its network is as silent. This explains the shortfall "a checker was frozen during such a DELETE,
and commits stopped for 2.3 s" in tests/promises/RESULTS.md. No document names that wait: docs/pauses-and-overload.md says 250 ms, or 750 ms in a crowd.

Promise: D6 (one frozen process interrupts the other gateways for less than a second), D212 (a silent checker's partitions go to another after 250 ms).

Cause: `Checker::attend_to_huge` (crates/commit/checker/src/lib.rs) asks the sequencer for `GRACE_PER_KEY`, 10 microseconds, times `LockTable::entries_in_bulk`, for as long as the
locks are merely held. `PartitionAssignment::is_fit` (crates/commit/sequencer/src/assignment.rs) adds all of that to the time for which it may be silent. Read, and the
gap is 0.25 s plus just that product.
Fix: ask for grace only just before a turn that will be long, such as a hand-over. Or let another thread of the checker's process answer pings, so that busy is told from dead.

Seen 3 of 3. 0.4.1 has it too (1 of 1). With CONTROL=1 the DELETE has 1,000 rows, and the gap is 0.26 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

ROWS = 1000 if os.environ.get("CONTROL") else 800_000

with cluster(checkers=1, gateway_threads=1) as c:
    purger, buyer = Session(c.url), Session(c.urls[1])
    purger.must("CREATE TABLE orders (id bigint PRIMARY KEY)", "CREATE TABLE visits (id bigint PRIMARY KEY)", "INSERT INTO visits SELECT generate_series(1, 800000)",
                "BEGIN", f"DELETE FROM visits WHERE id <= {ROWS}")
    time.sleep(2)
    buyer.must("INSERT INTO orders VALUES (0)")
    checkers = c.processes("checker")
    [busy] = [p["pid"] for p in checkers if p["metrics"]["checker_seats"]]
    assert len(checkers) > 1 and c.status()["healthy"], "there is no standby"

    send(signal.SIGSTOP, busy)
    try:
        began, answers = time.monotonic(), []
        while answers[-1:] != [1] and time.monotonic() < began + 40:
            answers.append(buyer(f"INSERT INTO orders VALUES ({len(answers) + 1})"))
        gap = time.monotonic() - began
    finally:
        send(signal.SIGCONT, busy)
    print(f"the other gateway's first commit came after {gap:.2f} s. Its inserts got {answers}")
    expect(gap < 1.5, True, what="commits of another table went on within 1.5 s of the checker's freeze")
