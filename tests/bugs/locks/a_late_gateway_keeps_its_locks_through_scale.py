"""S5: a transaction that has only locked rows fails with "snapshot too old" if its gateway is a moment late while `scale` changes the checkers, although no lock was lost.

Seen on 042ea50 by tests/promises, once in 949 transactions, with no fault and busy processors. docs/isolation.md admits it.
Cause: a new checker knows one second of its keys' history, and crates/commit/transaction/src/state/long_holders.rs has a holder confirmed
only twice a second. If the last confirmation is older than that history, the holder can never commit. Fix: a lock that has been held
without a break says that its row is unchanged, so let the tenure that was handed over vouch for it.

The gateway is made late by pauses that are shorter than the 400 ms of silence after which a lock may be taken, and nobody wants the rows.
"""
# Slow set: takes long, depends on a race.
from rig import *

with cluster(checkers=2) as c:
    holders = [Session(c.urls[0]) for _ in range(20)]
    holders[0].must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(0, 199)")
    gateway, answers = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[0]), []
    for checkers in [3, 1, 4, 2] * 2:
        for number, holder in enumerate(holders):
            holder.must("BEGIN", f"SELECT FROM jobs WHERE id BETWEEN {number * 10} AND {number * 10 + 9} FOR UPDATE")
            time.sleep(0.03)
        scaled = meanwhile(c.do, "scale", f"--checkers={checkers}")
        while not scaled.done():
            time.sleep(0.3)
            send(signal.SIGSTOP, gateway)
            time.sleep(0.38)
            send(signal.SIGCONT, gateway)
        assert scaled.result().returncode == 0
        answers += [holder.complaint for holder in holders if holder("COMMIT") != -1]
        if answers:
            break
    expect(answers[:1], [], what=f"the first complaint of {len(answers)} holders")
