"""S5: a pipeline of more than about 4 KB that is sent whole gets 40001 with no fault, if a rival has changed one of its early answers.

Seen at 60753cf3 and 782cca0b. Nothing is committed, and a retry succeeds. docs/applications.md says that one pipeline is retried,
and docs/isolation.md adds that no answer that differs may have left the gateway.
Cause: `frame` (crates/sql/gateway/src/socket.rs) sends what it has before each read, even if the rest of the pipeline has already arrived.
Fix: try the read first, and send only if that would wait. None has been tried.
"""
from rig import *
from _pipelines import *


def outcome(*messages):
    told, notes = beside_rival(s, *messages)
    return told[-1], notes


with server() as s:
    expect_all(
        ("200 statements", outcome(*[bind(NOTE) + execute()] * 200, bind(FREE), execute()), ("UPDATE 1", 400), ("UPDATE 1", 0)),
        ("one long statement", outcome(bind(NOTE), execute(), bind(FREE + " " * 20000), execute()), ("UPDATE 1", 2), ("UPDATE 1", 0)),
    )
