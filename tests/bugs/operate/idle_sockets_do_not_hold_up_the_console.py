"""S5: 130 sockets that send nothing, and need no password, keep the operator out of the console for about 10 s (L25).

Its `/health` and `/metrics` are on the same port.
Promise: D396 (the console's `/health` is 200 while its machine reaches most of the sequencer).
Cause: `serve` (crates/operate/console/src/server.rs) takes 64 connections at once, and gives each 5 s to greet. A silent one never gives way to a new one.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which opens 30 sockets.
"""
# Slow set: takes long, judges a time.
from _console import *

with guarded_cluster() as (c, password):
    console = urllib.parse.urlparse(json.loads((c.folder / "running.json").read_text())["console"])
    assert console_status(c, password) == 200
    idle = [socket.create_connection((console.hostname, console.port)) for _ in range(30 if os.environ.get("CONTROL") else 130)]
    began = time.monotonic()
    expect(console_status(c, password), 200)
    if (took := time.monotonic() - began) > 3:
        raise Bug(f"beside {len(idle)} idle sockets the console took {took:.1f} s")
