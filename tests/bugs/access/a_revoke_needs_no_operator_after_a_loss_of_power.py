"""S5: After a gateway's virtual machine has lost power and come back with its own disk, a REVOKE of a busy role fails with 40003 until an operator steps in, if neither its hypervisor nor `LEDGERLINE_MACHINE_NAME` gives the machine a name.

Cause: `seat` (crates/operate/ledgerline/src/seat.rs) names a machine by the kernel's boot id unless a network card has an address from its maker, which most
virtual machines and containers lack. So the gateway cannot tell that it is no clone, and leaves its predecessor's passes. The runbook says so.
No right outlasts a REVOKE that has returned. The REVOKE is committed, and `status` names the statement that releases the passes.
A name that an operator or a hypervisor vouches for now does too. Without one, nothing tells a reboot from a clone: see journal/the-pass.md.

Promises: D404, D417.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import re
import uuid

from rig import *
from _machines import *
from _passes import *


def boot(machine):
    """In a mount namespace of its own, where the kernel has a new boot id and no network card."""
    (boot_id := f.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && mount -t tmpfs none /sys/class/net && exec "$@"'
    words = [BINARY, "run", *machine.words(), "--storage-memory=128", "--gateway-memory=4096"]
    machine.run = subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *words], stdout=subprocess.DEVNULL, start_new_session=True)
    assert f.healthy()


with fleet(*THREE, "gateway = 1") as f:
    holder, admin = f[3], Session(f[0].url)
    holder.kill()
    boot(holder)
    admin.must(*SCHEMA)
    eve = with_pass(f, holder.url)
    holder.kill()
    boot(holder)
    answers = [admin(REVOKE) for _ in range(2)]
    expect(Session(holder.url, user="eve")(READ), "42501", what="the role's next statement")
    for release in re.findall(r"SELECT ledgerline_release_passes\('\w+'\)", f[0].do("status").stdout):
        admin.must(release, REVOKE)
    expect(answers[-1], -1, what="a repeated REVOKE, with every machine back and healthy")
