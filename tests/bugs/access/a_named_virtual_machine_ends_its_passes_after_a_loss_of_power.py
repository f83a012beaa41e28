"""S5: After a gateway's virtual machine had lost power, a REVOKE of a busy role failed with 40003 until an operator stepped in, although its hypervisor gave the machine a name.

A clone of its disk has another name. It must leave the passes alone, since the original may only be frozen.

Promises: D185, D404, D417.
"""
# Slow set: takes long.
import re
import uuid

from rig import *
from _machines import *
from _passes import *

OWN, OTHER = "ec2f91c7-6b04-4d3a-85e1-7a90c4d2b6f3", "5b1d0e9a-27c3-4f86-b04d-e8a3917c62d5"


def boot(machine, hypervisors_name="", operators_name=""):
    """In a mount namespace of its own, where the kernel has a new boot id and no network card."""
    machine.kill()
    (boot_id := f.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    script = (f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id && mount -t tmpfs none /sys/class && mkdir -p /sys/class/dmi/id"
              f' && echo {hypervisors_name} > /sys/class/dmi/id/product_uuid && LEDGERLINE_MACHINE_NAME={operators_name} exec "$@"')
    words = [BINARY, "run", *machine.words(), "--storage-memory=128", "--gateway-memory=4096"]
    machine.run = subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *words], stdout=subprocess.DEVNULL, start_new_session=True)
    assert f.healthy()


with fleet(*THREE, "gateway = 1") as f:
    holder, admin = f[3], Session(f[0].url)
    admin.must(*SCHEMA)
    for before, after in [((OWN,), (OWN,)), ((OWN,), (OTHER,)), (("", "db4"), ("", "db4")), (("", "db4"), ("", "db5"))]:
        boot(holder, *before)
        admin.must(GRANT)
        eve = with_pass(f, holder.url)
        boot(holder, *after)
        expect(admin(REVOKE), -1 if before == after else "40003", what=f"the REVOKE once {before} has come back as {after}")
        for release in re.findall(r"SELECT ledgerline_release_passes\('\w+'\)", f[0].do("status").stdout):
            admin.must(release, REVOKE)
