"""S5: A pipeline gets 40001 in place of a retry if it has over 4,096 statements, or has taken or released a session's advisory lock.

Promise: D36 (a transaction that is sent as one pipeline needs no retry by the client). Nothing wrong is stored.

Cause (read): `LONGEST_HISTORY` in crates/sql/session/src/session/replay.rs bounds what is kept of a pipeline, and `make_way` gives up once
`Locks::have_changed`, since no rollback undoes a session's lock. What ran before an unlock could not be run again under that lock.

Control: ON_POSTGRES=1. With CONTROL=1 the pipeline is short and takes a transaction's lock, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _pipelines import FREE, NOTE, beside_rival, bind, execute

CONTROL = bool(os.environ.get("CONTROL"))
FIRST = {
    "a session's lock": bind("SELECT pg_advisory_xact_lock(1)" if CONTROL else "SELECT pg_advisory_lock(1)") + execute(),
    "many statements": (bind("SET work_mem = '4MB'") + execute()) * (10 if CONTROL else 4100),
}

with server(journals=1) as running:
    cases = []
    for name, first in FIRST.items():
        told, _ = beside_rival(running, first, bind(NOTE), execute(), bind(FREE), execute())
        cases.append((f"the last answer after {name}", told[-1], "UPDATE 1"))
    expect_all(*cases)
