"""S5: Beside a gateway that counts as absent, a plain `DROP DATABASE` succeeds, but its owner's `DROP DATABASE … WITH (FORCE)` fails with 40001 for as long as that gateway is away.

Promises: the changelog ("A gateway that stays silent for 30 s no longer blocks `pg_locks` and `DROP DATABASE`"), docs/sql/schema.md, D281.

Cause (read): the branch of `drop_database` (ddl/src/database.rs) for FORCE by a non-superuser still surveys all gateways, and not `gateways_that_may_commit`.
`is_still_named`, which CREATE DATABASE uses after a wraparound of oids, does the same (not run).

It showed in every run. In 3c6d0995 no gateway ever counts as absent.
Control: with CONTROL=1 the drop is not forced, and the test holds.
"""
# Slow set: takes long.
from rig import *

with cluster(journals=1) as running:
    admin = Session(running.urls[0])
    admin.must("CREATE USER shop CREATEDB", "CREATE DATABASE one OWNER shop", "CREATE DATABASE two OWNER shop")
    owner = Session(running.urls[0], user="shop")
    gateway = next(it["pid"] for it in running.processes("gateway") if it["url"] == running.urls[1])
    send(signal.SIGSTOP, gateway)
    try:
        began = time.monotonic()
        while owner("DROP DATABASE one") == "40001":
            assert time.monotonic() < began + 90, "the gateway never counted as absent"
        answers = [owner("DROP DATABASE IF EXISTS two" + ("" if os.environ.get("CONTROL") else " WITH (FORCE)")) for _ in range(3)]
    finally:
        send(signal.SIGCONT, gateway)
    expect(answers[-1], -1, what=f"the third try ({owner.complaint})")
