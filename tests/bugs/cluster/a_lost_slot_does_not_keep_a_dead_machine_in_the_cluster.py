"""S4: Once a slot has outrun the row log, a dead machine's storage is never removed, and `scale` waits for ever.

`Survey::may_hold_history` (crates/operate/placement/src/survey.rs) keeps a dead storage node until every slot has passed the end of its
log. A slot that is beyond the log's bounds never moves again, so that waits for somebody to drop it. Storage knows when it has trimmed
past a slot, so let placement hear of it, and stop waiting for that slot.

This is also why the simulator's seeds 1543589702 and 770005974 fail. Its consumer does drop a lost slot, but never learns of the loss:
50c5cb4 has `LogReader` (crates/commit/transaction/src/slots/reader.rs) give up on a silent node after a time-out, but with two such nodes
the time-outs outlast `read_patience`, and after `Unavailable` that consumer starts a new reader, which knows nothing.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, "storage = 2", "storage = 1", tuning=["--slot-disk=1"]) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, body bytea)", "CREATE PUBLICATION everything FOR ALL TABLES",
                 "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    status = "SELECT wal_status FROM pg_replication_slots"
    for number in range(900):
        if session(status) == "lost":
            break
        session("INSERT INTO t VALUES (%s, %b)", (number, os.urandom(50_000)))
        time.sleep(0.1)
    assert session(status) == "lost"

    f[3].wipe()
    f[3].roles = None
    f.write_file()
    try:
        f[0].do("scale", "--file", f.file, timeout=75).check_returncode()
    except subprocess.TimeoutExpired as error:
        raise Bug(f"`scale` is still waiting, and the slot is {session(status)!r}: {error.stderr.decode().splitlines()[-1]}")
