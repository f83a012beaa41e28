"""S4: A sale that takes the first free seat by `FOR UPDATE SKIP LOCKED`, at a fifth of the cluster's capacity, never recovers from a stall of one second.

It falls from 1,200 commits a second to 130, and stays there while buyers keep coming: 85 s after the stall it was no better. The gateways grow from 100 MB to over 3 GB
of their 4, buyers get 53200, and reads of one row of another table take up to 3.8 s. With 100 connections the same statement makes 6,000 commits a second.
At 2,000 a second, freezing only the one checker sets it off too, and so once did no fault at all. docs/applications.md recommends this spelling, since "nobody waits".

Promise: D9 (the cluster recovers from a fault), B11 (no collapse on hot seats), D61 (under overload new transactions wait, and then get 40001), B6.

Cause: each buyer reads as many candidates as there are buyers under way, and then four times as many (`Execution::lock`, crates/sql/executor/src/locking.rs), so a sale costs
more the more there are. Admission does not bound their number: a permit stops counting after a second (`permit_lifetime`, crates/commit/transaction/src/admission.rs), and
`Limiter::begin_period` counts such a lapsed permit as returned, which raises the limit. So once a statement takes over a second, all connections get in.
Shown: `perf` has the gateways' threads full with reading candidates, `gateway_admission_refusals_total` hardly moves, and the checker is under half full. The rest is read.
Fix: go on counting the permit of a statement that is running or ready to run, and let only so many statements of a thread pick from one table at once.

Seen 5 of 5. 0.4.1 has it too (1 of 1). With CONTROL=1 nothing is stalled, and it holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
import resource

from rig import *
from _watch import megabytes

RATE, CONNECTIONS, SETTLE, MEASURE = 1200, 3000, 30, 10
BUY = "UPDATE seats SET buyer = 1 WHERE event = 1 AND seat = (SELECT seat FROM seats WHERE event = 1 AND buyer IS NULL ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED);"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def observe(c, readers, seconds):
    """The commits a second, and the longest time that a read of one row of another table took."""
    def commits():
        return sum(p["metrics"]["gateway_commits_total"] for p in c.processes("gateway")), time.monotonic()

    def read(session):
        longest = 0
        while (asked := time.monotonic()) < began + seconds:
            session("SELECT name FROM events WHERE id = 1")
            longest = max(longest, time.monotonic() - asked)
            time.sleep(0.05)
        return longest

    before, began = commits()
    longest = max(it.result() for it in [meanwhile(read, session) for session in readers])
    after, ended = commits()
    rate = round((after - before) / (ended - began))
    print(f"{rate} commits a second; the slowest read took {longest:.2f} s; the gateways have {[megabytes(pid) for pid in c.pids('gateway')]} MB", flush=True)
    return rate, longest


with cluster(gateway_threads=2, checkers=1) as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE events (id int PRIMARY KEY, name text)", "INSERT INTO events VALUES (1, 'final')",
                        "CREATE TABLE seats (event int, seat int, buyer int, PRIMARY KEY (event, seat))", "INSERT INTO seats SELECT 1, generate_series(1, 300000)",
                        "CREATE INDEX ON seats (event, seat) WHERE buyer IS NULL")
    readers = [Session(url) for url in c.urls for _ in range(2)]
    (folder / "buy").write_text(BUY)
    # An open loop. A buyer who has found no free connection for 2 s gives up, so the backlog is bounded.
    pools = [subprocess.Popen([POSTGRES / "pgbench", "-n", "-f", folder / "buy", "-c", str(CONNECTIONS // 2), "-j", "2", "-T", "300", "-R", str(RATE // 2), "--latency-limit=2000",
                               "--max-tries=5", url], stdout=subprocess.DEVNULL, stderr=open(folder / "errors", "a")) for url in c.urls]
    try:
        time.sleep(5)
        rate, longest = observe(c, readers, 4)
        assert rate > 0.9 * RATE and longest < 0.5, "this machine cannot carry the sale even before the stall"
        stores = [] if os.environ.get("CONTROL") else c.pids("storage")
        send(signal.SIGSTOP, *stores)
        time.sleep(1)
        send(signal.SIGCONT, *stores)
        time.sleep(SETTLE)
        rate, longest = observe(c, readers, MEASURE)
        assert all(pool.poll() is None for pool in pools), "the buyers have left"
    finally:
        for pool in pools:
            pool.kill()
    errors = [line.split("ERROR:")[1].strip() for line in (folder / "errors").read_text().splitlines() if "ERROR:" in line]
    print(f"{len(errors)} buyers got an error that cannot be retried: {set(errors)}")
    expect_all((f"{SETTLE} s after the stall, the sale has 80% of its rate again", rate > 0.8 * RATE, True),
               ("each read of one row ended within 2.5 s", longest < 2.5, True), ("errors that cannot be retried", len(errors), 0))
