"""S4: A store that is paused for over a minute while it saves a snapshot, and just before a very long row is committed, panics when it next saves one.

Promise: D10 (no fault breaks an invariant: nothing panics).
Cause: it wakes with an outline whose rows have been trimmed, and `Store::forget_foreseen` (crates/commit/storage/src/store/ahead.rs) reloads it. `Holds::unload` (holds.rs)
forgets the saving that is under way, but the engine stays open and keeps its thread's handle. So the assertion in `Saved::start` (engine/rocks/saved.rs) fails the next time.
Seen 3 of 4 times. The fourth saw no saving to pause in, and could not tell. With CONTROL=1 the row is short.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _stores import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    session, report, later_report = Session(c.url), Session(c.url), Session(c.url)
    store = c.processes("storage")[0]
    saved = Path(store["data_dir"]) / "saved-snapshots"
    c.do("maintenance", store["machine"], "--minutes=10").check_returncode()
    session.must("CREATE TABLE letters (body text)", "CREATE TABLE orders AS SELECT n AS id, 0 AS paid FROM generate_series(1, 500000) n")
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM letters")
    session.must("UPDATE orders SET paid = 1")  # So saving takes a second or two.

    deadline = time.monotonic() + 200
    while not list(saved.glob("*.partial")):
        assert time.monotonic() < deadline, "no snapshot is saved"
        time.sleep(0.005)
    send(signal.SIGSTOP, store["pid"])
    try:
        session.must(f"INSERT INTO letters VALUES (repeat('x', {10 if os.environ.get('CONTROL') else 10_000_000}))")
        report.must("COMMIT")
        for _ in range(75):  # The journals keep a minute for it.
            session.must("INSERT INTO letters VALUES ('')")
            time.sleep(1)
    finally:
        send(signal.SIGCONT, store["pid"])
    time.sleep(2)
    assert c.healthy()

    later_report.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM orders")
    before, deadline = set(saved.glob("*[0-9]")), time.monotonic() + 200
    while "panicked" not in c.log.read_text() and set(saved.glob("*[0-9]")) <= before:
        assert time.monotonic() < deadline, "no further snapshot is saved"
        session("INSERT INTO letters VALUES ('')")
        time.sleep(1)
    if "panicked" in (log := c.log.read_text()):
        raise Bug(log[log.index("panicked"):][:200])
