"""S4: `upgrade` raised the version while a machine could still start the old release.

This forces the race of `an_upgrade_that_fails_shuts_no_machine_out`: one machine's processes answer, and its supervisor is frozen.
Promise: D144. LEDGERLINE_0_4_1 names the old binary.
"""
# Slow set: takes long.
import _machines
from _machines import *

NEW, OLD = BINARY, os.environ["LEDGERLINE_0_4_1"]


def restart(machines, binary):
    _machines.BINARY = binary
    for machine in machines:
        machine.kill()
        machine.start()
        time.sleep(1)
        if binary == NEW:
            assert f.healthy()


with scratch() as folder:
    f = Fleet(folder, THREE, ())
    try:
        for machine in f.machines:
            subprocess.run([OLD, "init", *machine.words()], check=True, capture_output=True)
        restart(f.machines, OLD)
        assert f.healthy()
        restart(f.machines, NEW)
        f[2].run.send_signal(signal.SIGSTOP)
        said = f[0].do("upgrade", "--rights-reviewed", timeout=90)
        expect_all(("the version", f.status()["cluster_version"], 9), ("nothing is changed", "Nothing has been changed" in said.stderr, True))
        restart(f.machines[::-1], OLD)
        expect(f.healthy(30), True, what="all machines on the old release again")
        restart(f.machines, NEW)
        expect_all(("a later upgrade", f[0].do("upgrade", "--rights-reviewed").returncode, 0), ("the version", f.status()["cluster_version"], 11))
    finally:
        for machine in f.machines:
            machine.kill()
