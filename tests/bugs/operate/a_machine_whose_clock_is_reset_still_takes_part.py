"""S5: With credentials, a machine whose clock has fallen back to 1970, as after a flat battery, is cut off from the cluster. docs/promises.md assumes "nothing about clocks".

Cause: the certificates and the revocation list are valid from 1975 (rcgen's default in `Credentials::issue` and `authority`, and `write_revocation_list`, in
crates/operate/ledgerline/src/credentials.rs, whose comment says "at any date"), and rustls checks them against the machine's clock.
Fix: give rustls a fixed `TimeProvider` between nodes (crates/base/runtime/src/security.rs), which also mends existing certificates. This needs libfaketime.
"""
# Slow set: takes long.
from rig import *
from _machines import *

[library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
with scratch() as folder:
    f = Fleet(folder, THREE, ())
    ledgerline("certificates", "--file", f.file, "--out", folder / "credentials").check_returncode()
    for machine in f.machines:
        machine.words = lambda plain=machine.words(): [*plain, "--credentials", folder / "credentials"]
    try:
        f.create()
        assert f.healthy(30)
        f[2].kill()
        os.environ.update(LD_PRELOAD=library, FAKETIME="@1970-01-02 00:00:00", FAKETIME_DONT_FAKE_MONOTONIC="1")
        f[2].start()
        del os.environ["LD_PRELOAD"]
        time.sleep(1)
        if not f.healthy(20):
            raise Bug(f"the machine does not come back: {f[2].log.read_text().splitlines()[-1:]}")
    finally:
        for machine in f.machines:
            machine.kill()
