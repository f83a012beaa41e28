"""S5: With no fault, a REVOKE from a group of twenty busy roles fails with 40003 and blames a healthy gateway, if each role has one client that reads a long answer slowly.

Promise: D417 (a REVOKE waits only for a gateway that has a pass for that right and is silent), D36 (with no fault a single statement needs no retry).

Cause (read): `Services::tend_passes` (crates/sql/context/src/services/passes.rs) renews one role's pass after another. For each it waits in `stop_using` for up to half
a second, until that role's clients have taken a `ParameterStatus` (`nudge` in crates/sql/gateway/src/nudge.rs), and then for a commit. The REVOKE gives up after
5 s in all (`PATIENCE` in passes/recall.rs), so eleven such roles on one thread are too many. With no slow client at all, 200 roles took 0.9 s on loopback,
which is one commit each. So the 256 roles that a thread may have would also take too long wherever a commit takes 20 ms.
Fix: tend the accounts side by side, and replace their rows in one commit.

Seen 2 of 2. 0.4.1 has no passes. It holds with ON_POSTGRES=1, and with CONTROL=1, where the same clients all have one role.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

TENANTS = 20
READ = "SELECT name FROM shows WHERE id = 1"

with server(gateways=1, gateway_threads=1) as c:
    admin = Session(c.url)
    admin.must("CREATE TABLE shows (id int PRIMARY KEY, name text)", "INSERT INTO shows VALUES (1, 'Hamlet')", "CREATE ROLE tenants", "GRANT SELECT ON shows TO tenants",
               *[f"CREATE USER tenant{n} IN ROLE tenants" for n in range(TENANTS)])
    roles = ["tenant0" if os.environ.get("CONTROL") else f"tenant{n}" for n in range(TENANTS)]
    shops, exports, is_over = [Session(c.url, user=role) for role in roles], [Session(c.url, user=role) for role in roles], threading.Event()

    def keep_busy(shop):
        shop.must("BEGIN", *[READ] * 200)
        is_busy.release()
        while not is_over.wait(0.1) and shop(READ) == "Hamlet":
            pass

    is_busy = threading.Semaphore(0)
    for shop in shops:
        meanwhile(keep_busy, shop)
        assert is_busy.acquire(timeout=60), "a shop did not get going"
    # Each asks for 20 MB, and has yet to read them.
    for export in exports:
        export.connection.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
        export.connection.pgconn.flush()
    time.sleep(3)

    began = time.monotonic()
    answer = admin("REVOKE SELECT ON shows FROM tenants")
    print(f"{answer} after {time.monotonic() - began:.1f} s. {admin.complaint}")
    is_over.set()
    assert os.environ.get("ON_POSTGRES") or c.pids("gateway") and "restarting" not in c.log.read_text(), "a process has died"
    expect(answer, -1, what="the REVOKE")
