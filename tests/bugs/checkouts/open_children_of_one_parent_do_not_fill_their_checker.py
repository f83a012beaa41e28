"""S5: With 14,000 open checkouts whose orders refer to the same three parents, the checker is full at under half of the sale's rate, and single inserts into an unrelated table take 2.6 s on average.

Each buyer holds its own seat for a payment of 1 to 3 s, so no two transactions conflict. Without the foreign keys the sale makes 6,800 commits a second in place of 2,500, a commit
costs the checker 62 microseconds in place of 267, and those inserts take 0.03 s. No statement fails. With one parent and 20,000 buyers they took up to 2.5 s.

Promise: D523 (an uncommitted child neither waits for nor fails another child). They hold each other up, and all other writers, through the checker's thread.

Cause: every open child has an entry in its parent's queue, and each operation goes over that whole queue: `Queue::leave`, `join` and `blockers`, and `concerned_by`, which looks at
all holders whenever one leaves (crates/commit/checker/src/lock_table.rs). So a commit costs in proportion to the open transactions. Shown: `perf` has two thirds of the checker
in `LockTable::release`, `Requester::advance`, `LockTable::tick` and `LockTable::obstacle`.
Fix: keep the sharers at a queue's head in a hash set, and reconsider only those who wait.

Seen 2 of 2, and in 4 of 4 runs of earlier forms. It is new in 0.5: on 0.4.1 a commit cost the checker 65 microseconds, and the inserts took 0.4 s. It holds with CONTROL=1, which has no foreign keys.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
import resource
import statistics

from rig import *

BUYERS, PARENTS = 14_000, ["events", "venues", "currencies"]
BUY = ("\\set seat :client_id + :first\n\\set payment random(1000, 3000)\nBEGIN;\nSELECT sales FROM seats WHERE id = :seat FOR UPDATE;\n"
       "INSERT INTO orders (in_events, in_venues, in_currencies) VALUES (1, 1, 1);\n\\sleep :payment ms\nUPDATE seats SET sales = sales + 1 WHERE id = :seat;\nCOMMIT;\n")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
assert len(os.sched_getaffinity(0)) >= 8, "this needs eight cores"


def total(c, role, metric):
    return sum(p["metrics"][metric] for p in c.processes(role))


def sign_up(session, until):
    waits = []
    while (began := time.monotonic()) < until:
        session(f"INSERT INTO signups VALUES ({random.getrandbits(60)})")
        waits.append(time.monotonic() - began)
        time.sleep(0.05)
    return waits


with cluster(gateway_threads=2, checkers=1) as c, scratch() as folder:
    a, bystanders = Session(c.url), [Session(url) for url in c.urls * 4]
    for parent in PARENTS:
        a.must(f"CREATE TABLE {parent} (id int PRIMARY KEY)", f"INSERT INTO {parent} VALUES (1)")
    columns = ", ".join(f"in_{parent} int" + ("" if os.environ.get("CONTROL") else f" REFERENCES {parent}") for parent in PARENTS)
    a.must(f"CREATE TABLE orders (id bigserial PRIMARY KEY, {columns})", "CREATE TABLE signups (id bigint PRIMARY KEY)",
           "CREATE TABLE seats (id int PRIMARY KEY, sales int)", f"INSERT INTO seats SELECT generate_series(0, {BUYERS}), 0")
    (folder / "buy").write_text(BUY)
    pools = [subprocess.Popen([POSTGRES / "pgbench", "-n", "-f", folder / "buy", "-c", str(BUYERS // 2), "-j", "4", "-T", "200", "--max-tries=3", f"-Dfirst={place * BUYERS // 2}", url],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for place, url in enumerate(c.urls)]
    try:
        give_up = time.monotonic() + 90
        while total(c, "gateway", "gateway_commits_total") < 2 * BUYERS:
            assert time.monotonic() < give_up and all(pool.poll() is None for pool in pools), "the sale has not begun"
            time.sleep(1)
        commits, work, began = total(c, "gateway", "gateway_commits_total"), total(c, "checker", "process_cpu_microseconds_total"), time.monotonic()
        waits = sum((it.result() for it in [meanwhile(sign_up, session, began + 6) for session in bystanders]), [])
        commits, work = total(c, "gateway", "gateway_commits_total") - commits, total(c, "checker", "process_cpu_microseconds_total") - work
        seconds = time.monotonic() - began
        assert all(pool.poll() is None for pool in pools), "the buyers have left"
    finally:
        for pool in pools:
            pool.kill()
    print(f"{commits / seconds:.0f} commits a second, each of which took the checkers {work / commits:.0f} microseconds. "
          f"Inserts into another table took {statistics.mean(waits):.3f} s on average, and {max(waits):.2f} s at most")
    expect(statistics.mean(waits) < 1, True, what="inserts into another table took under a second on average")
