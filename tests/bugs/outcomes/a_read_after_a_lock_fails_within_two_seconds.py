"""S5: At a gateway that is cut off, a plain query fails only after 2.2 s if its transaction holds a lock.

It breaks B6, D203 and D207: a read that cannot be answered gets 40001 within 2 s. The query itself takes no lock, and waits for none.
One fault is enough. `tests/promises/check zones --round-trip 70 --seed 77101` met it. No answer is wrong.

Cause, by reading: the read gives up after 1.95 s. The error then waits in `await_releases`, which gives a silent checker
`timing::FAILURE_TIMEOUT` (crates/commit/transaction/src/locks/request.rs). The limit for reads leaves only 50 ms for that.

Seen in every run, at both meanings of READ COMMITTED, for row locks and advisory ones, and on 0.4.0 too.
With CONTROL=1 the transaction holds no lock, and 40001 comes after 1.96 s.
"""
# Slow set: judges a time.
from rig import *

with cluster(gateways=1, gateway_cache=0) as c:
    one, times = Session(c.url), []
    one.must("CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1), (2)")
    others = [it["pid"] for it in c.processes() if it["role"] != "gateway"]
    for _ in range(3):
        one.must("BEGIN", "SELECT FROM seats WHERE id = 1" + ("" if os.environ.get("CONTROL") else " FOR UPDATE"))
        send(signal.SIGSTOP, *others)
        time.sleep(0.1)
        began = time.monotonic()
        answer = one("SELECT id FROM seats WHERE id = 2")
        times.append(round(time.monotonic() - began, 3))
        send(signal.SIGCONT, *others)
        expect(answer, "40001", 2)
        one.must("ROLLBACK")
        assert c.healthy()
    print(times)
    if sorted(times)[1] > 2:
        raise Bug(f"reads of one row ended after {times} s")
