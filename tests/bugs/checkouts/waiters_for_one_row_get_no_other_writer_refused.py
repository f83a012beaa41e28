"""S5: While one session holds a counter's row for 4 s during a sale, single inserts into another table wait a second and get 40001, "the cluster is overloaded", on a cluster that is nearly idle.

Up to 76 of 200 such inserts failed, and up to 3,500 transactions in all. Each buyer locks a seat of its own, and then waits for the counter.

Promise: D36 (with no fault and no overload, a single statement never needs a retry), and docs/pauses-and-overload.md (those who want a contested row wait, and "there is no error").

Cause: a waiter gives back its thread's permit only if it holds nothing (`is_at_ease` in `Transaction::listen`, crates/commit/transaction/src/locks/waiting.rs). These hold their seats,
so each keeps one of the 256 permits for its whole lifetime of a second, and all writers queue behind them. Shown: `gateway_admission_permits` stands at 256 or more, and
`gateway_admission_refusals_total` rises, while the gateway uses a third of a core. Reads of a lost range do the same to reads of sound ranges (D208, seen once, by hand).
Fix: park the permit of any transaction that is known to stand in a row's queue, as for one whose client pauses.

Seen 4 of 5. In the fifth the inserts waited 1.1 s and got through. 0.4.1 has it too (1 of 1). With CONTROL=1 another row is held, and no insert waits for over 0.1 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time, depends on a race.
import collections
import resource

from rig import *

CONNECTIONS, RATE, HELD = 4000, 1200, 2 if os.environ.get("CONTROL") else 1
BUY = "BEGIN;\nSELECT FROM seats WHERE id = :client_id FOR UPDATE;\nUPDATE events SET sold = sold + 1 WHERE id = 1;\nCOMMIT;\n"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def sign_up(session, after):
    time.sleep(after)
    began = time.monotonic()
    return session(f"INSERT INTO signups VALUES ({random.getrandbits(60)})"), time.monotonic() - began


with cluster(gateways=1, gateway_threads=1, checkers=1) as c, scratch() as folder:
    manager = Session(c.url)
    manager.must("CREATE TABLE events (id int PRIMARY KEY, sold bigint)", "INSERT INTO events VALUES (1, 0), (2, 0)", "CREATE TABLE signups (id bigint PRIMARY KEY)",
                 "CREATE TABLE seats (id int PRIMARY KEY)", f"INSERT INTO seats SELECT generate_series(0, {CONNECTIONS})")
    bystanders = [Session(c.url) for _ in range(200)]
    (folder / "buy").write_text(BUY)
    sale = subprocess.Popen([POSTGRES / "pgbench", "-n", "-f", folder / "buy", "-c", str(CONNECTIONS), "-j", "4", "-R", str(RATE), "-T", "120", "--max-tries=3", c.url],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        give_up = time.monotonic() + 60
        while manager("SELECT sold FROM events WHERE id = 1") < 5 * RATE:
            assert time.monotonic() < give_up and sale.poll() is None, "the sale has not begun"
            time.sleep(0.2)
        assert max(sign_up(session, 0)[1] for session in bystanders) < 0.5, "this machine cannot carry the sale"
        manager.must("BEGIN", f"SELECT FROM events WHERE id = {HELD} FOR UPDATE")
        signups = [meanwhile(sign_up, session, place / 50) for place, session in enumerate(bystanders)]
        time.sleep(4)
        manager.must("COMMIT")
        answers, waits = zip(*(signup.result(30) for signup in signups))
        refusals = c.processes("gateway")[0]["metrics"]["gateway_admission_refusals_total"]
    finally:
        sale.kill()
    complaints = {session.complaint.splitlines()[0] for session in bystanders if session.complaint}
    print(f"the inserts into another table got {dict(collections.Counter(answers))} {complaints or ''}, the slowest after {max(waits):.2f} s")
    expect_all(("the answers to single inserts into another table", set(answers), {1}), ("transactions that were refused for overload", refusals, 0))
