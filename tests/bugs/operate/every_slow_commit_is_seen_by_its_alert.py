"""S5: `gateway_commit_microseconds` misses the commits of `CALL`, `WITH … INSERT`, `BEGIN; …; COMMIT` and pipelines, so `SlowCommits` cannot fire for them.

Here each commit takes 0.3 s, because the journal is paused. A pipeline's writes are even counted as quick commits, which also hides others' slow ones.

Promise: D400 ("Time that the gateway took for each COMMIT, or write outside a transaction block"), D89 (each alert fires when its condition holds).
Cause: `Timings::shape_of` (crates/sql/gateway/src/metrics.rs) goes by the text's first word, and the commit at a Sync message is not timed.
Seen 3 of 3 times. 0.4.0 has it too. CONTROL=1 tries only a plain INSERT.
"""
# Slow set: takes long.
import re
import urllib.request

from rig import *

INSERT = "INSERT INTO orders VALUES (1)"

with cluster(gateways=1, journals=1) as c:
    one, address, journals = Session(c.url), c.processes("gateway")[0]["address"], c.pids("journal")
    one.must("CREATE TABLE orders (seat int)", f"CREATE PROCEDURE checkout() LANGUAGE sql AS '{INSERT}'")

    def slow_commits():
        time.sleep(2)
        page = urllib.request.urlopen(f"http://{address}/metrics", timeout=20).read().decode()
        buckets = {float(bound): int(count) for bound, count in re.findall(r'gateway_commit_microseconds_bucket{.*?\ble="(.*?)".*} (\d+)', page)}
        return max(buckets.values()) - max(count for bound, count in buckets.items() if bound <= 100_000)

    def pipeline():
        with one.connection.pipeline():
            one.must(INSERT, INSERT, "SELECT 1")

    def case(name, job=None):
        before = slow_commits()
        send(signal.SIGSTOP, *journals)
        try:
            done = meanwhile(job or (lambda: one.must(name)))
            time.sleep(0.3)
            assert not done.done()
        finally:
            send(signal.SIGCONT, *journals)
        done.result(20)
        return f"a slow commit is counted for {name}", slow_commits() > before, True

    others = [["CALL checkout()"], [f"WITH made AS ({INSERT} RETURNING seat) SELECT * FROM made"], [f"BEGIN; {INSERT}; COMMIT"], ["a pipeline", pipeline]]
    expect_all(case(INSERT), *[case(*it) for it in others if not os.environ.get("CONTROL")])
