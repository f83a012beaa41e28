"""S5: with `LEDGERLINE_LOG_FORMAT=json`, a process that cannot start says why in a line that is no JSON, so a collector drops just that line.

The first line of `up`, with the address of the console, is no JSON either, and is not judged here.

Promise: D327 (each line is one JSON object).
Cause: `main` (crates/operate/ledgerline/src/main.rs) prints a command's error by itself, also for the children of `run` and `up`.
Seen 2 of 2 times. 0.4.0 has it too. With CONTROL=1 the key stays, so the killed process starts again.
"""
from rig import *
from _console import guarded_cluster

os.environ["LEDGERLINE_LOG_FORMAT"] = "json"

with guarded_cluster() as (c, _):
    checker, known = c.pids("checker")[0], len(c.log.read_text())
    if not os.environ.get("CONTROL"):
        (c.folder.parent / "credentials/node.key").unlink()
    send(signal.SIGKILL, checker)
    time.sleep(2)
    lines = c.log.read_text()[known:].splitlines()
    assert lines
    expect([line for line in lines if not line.startswith("{")][:1], [], what="lines that are no JSON")
