"""S4: A gateway that is added while the machine's last one is still draining listens on a random port, and `scale` and `status` say all is well.

`Supervisor::open_client_port` (crates/operate/ledgerline/src/supervisor.rs) gives the clients' port only to a gateway that finds no
other on its site. Any further one gets a spare port of 127.0.0.1, which is meant for `up`, and keeps it when the first has gone. So if
an operator interrupts a `scale` that removes a gateway, and scales back to the old file, the machine refuses all clients until
`ledgerline run` is restarted. `status` prints the URL that is refused, and the balancer's port may say that it is ready. On a machine,
pass the listener on to the successor, or have `scale` wait until the old gateway has left.
"""
# Slow set: depends on a race.
from rig import *
from _machines import *

with fleet(*THREE[:2], "gateway = 1, " + THREE[2]) as f:
    assert answer_at(f[2].url, "SELECT 1") == 1
    f[2].roles, with_gateway = THREE[2], f[2].roles
    f.write_file()
    with contextlib.suppress(subprocess.TimeoutExpired):
        f[0].do("scale", "--file", f.file, timeout=1.5)
    f[2].roles = with_gateway
    f.write_file()
    f[0].do("scale", "--file", f.file, timeout=50).check_returncode()
    assert f.healthy()
    time.sleep(2)
    expect(answer_at(f[2].url, "SELECT 1"), 1, what="a client of that machine, once `scale` has succeeded")
