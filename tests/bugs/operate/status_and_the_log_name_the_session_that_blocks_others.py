"""S5: Nothing but a query of `pg_stat_activity` tells which session blocks the others, and `log_lock_waits` is refused.

Here an idle writer holds up a migration on another gateway, and the checkouts queue behind that. The writer is to blame.
"""
import urllib.request

from _sessions import *
from rig import *


def wait_for(look):
    deadline = time.monotonic() + 30
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found


with cluster(gateways=2, journals=1, checkers=1, storage_memory=128) as c:
    use_read_committed(c)
    Session(c.url).must("ALTER DATABASE ledgerline SET log_lock_waits = on", "CREATE TABLE orders (id serial PRIMARY KEY, note text)")
    idler, migration, *buyers = sessions(c, 8)
    idlers_pid, migrations_pid = (it("SELECT pg_backend_pid()") for it in (idler, migration))
    idler.must("BEGIN", "INSERT INTO orders (note) VALUES ('sesame')")
    change = migration.waiting("ALTER TABLE orders ADD seat int", 1)
    checkouts = [meanwhile(it, "INSERT INTO orders (note) VALUES ('sesame')") for it in buyers]

    blame = wait_for(lambda: [it for it in c.status()["warnings"] if it.startswith("7 sessions") and f"session {idlers_pid} " in it])
    status = c.status()
    metrics = urllib.request.urlopen(status["console"] + "/metrics").read().decode()
    blocked = sum(int(it.split()[-1]) for it in metrics.splitlines() if it.startswith("ledgerline_gateway_blocked_sessions"))
    lines = [it for it in c.log.read_text().splitlines() if "still waiting for a lock" in it]
    expect_all(("the warnings that blame the idle writer", [("idle in transaction" in it, "table orders" in it) for it in blame], [(True, True)]),
               ("the two oldest transactions", {it["pid"] for it in status["sessions"]["oldest"][:2]}, {idlers_pid, migrations_pid}),
               ("the metric of blocked sessions", blocked, 7),
               ("the lines of the log", len(lines), 7),
               ("those for the migration", sum(f"pid={migrations_pid} " in it for it in lines), 1),
               ("whether a literal is shown", "sesame" in str(status) + metrics + c.log.read_text(), False),
               ("whether Prometheus is told of single sessions", "idle in transaction" in metrics, False))

    Session(c.url).must(f"SELECT pg_terminate_backend({idlers_pid})")
    expect_all(("the migration", change.result(30), -1), ("the checkouts", [it.result(30) for it in checkouts], [1] * 6),
               ("whether the warning goes", wait_for(lambda: not c.status()["sessions"]["blockers"]), True))
