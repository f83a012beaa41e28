"""S4: a role with no grant at all freezes a gateway's thread, and all the sessions on it, for as long as it likes. No limit or cancel ends that.

Some loops take quadratic time and have no checkpoint: `check_label_is_new` for each label in `create_enum`
(crates/sql/executor/src/ddl/object.rs), and the search for a duplicate among the names of a WINDOW clause (crates/sql/planner/src/bind/window.rs).
110,000 labels took 12 s, and one connection for each thread stops the gateway. docs/limits.md promises a turn every quarter of a millisecond.
This goes by the thread's processor time, so that a busy machine does not matter.

Fix: use sets there, and call `governor::work`. A watchdog that names the code which has run longest without a checkpoint would find the rest.
"""
# Slow set: takes long.
from rig import *
from _roles import *

STATEMENTS = {
    "an enum": "CREATE TYPE pg_temp.e AS ENUM (" + ",".join(f"'{n}'" for n in range(110_000)) + ")",
    "windows": "SELECT 1 WINDOW " + ",".join(f"w{n} AS ()" for n in range(110_000)),
}

with cluster(gateways=1) as c:
    gateway, cases = c.pids("gateway")[0], []
    Session(c.url).must("CREATE USER eve", "ALTER ROLE eve SET statement_time_limit = '3s'")
    for what, text in STATEMENTS.items():
        before = cpu_seconds_by_thread(gateway)
        log_in(c.url, "eve")(text)
        most = max(seconds - before.get(thread, 0) for thread, seconds in cpu_seconds_by_thread(gateway).items())
        cases.append((f"{what} computed for {most:.1f} s under a limit of 3 s, which is too long", most > 4, False))
    expect_all(*cases)
