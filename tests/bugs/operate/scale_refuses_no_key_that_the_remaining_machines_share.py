"""S4: `scale` ends with 0, and from then on the cluster serves nothing, if the machine that it has removed gave its name to a shared key.

Three machines share one certificate, whose common name is the first one's host, as that of a certificate for several hosts usually is.
The first machine is replaced by the runbook's steps, so its successor has a key of its own. Once the removal takes effect, the
successor refuses the two machines that have stayed. It has the only gateway.

Promise: docs/security.md, "A key that several machines share is not refused" (D435), and D11 and D106.

Cause (read, and shown by the control): `Revocations::with_hosts` in crates/base/runtime/src/security/revocation.rs spares only the name
in the process's own certificate. A machine with another certificate cannot tell that listed machines still use the removed one's.

Fix: before `note_removals` marks a removal as done, have `scale` look at the certificates that the remaining machines present, and
leave out any host whose name one of them has.

Showed in 3 of 3 runs. 0.4.1 refuses no removed machine's key. CONTROL=1 gives each machine its own key.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _machines import *

Machine.words = lambda self, plain=Machine.words: [*plain(self), "--credentials", keys / "machines" / self.host]


def count_at(machine):
    try:
        return Session(machine.url, password=(keys / "password").read_text().strip())("SELECT count(*) FROM wallets")
    except psycopg.OperationalError as error:
        return f"no login ({str(error).splitlines()[0][-70:]})"


with scratch() as folder:
    keys, f = folder / "credentials", Fleet(folder, [*THREE, None], ())
    leaver, successor = f[0], f[3]
    ledgerline("certificates", "--file", f.file, "--out", keys).check_returncode()
    for machine in [] if os.environ.get("CONTROL") else [f[1], f[2]]:
        shutil.copytree(keys / "machines" / leaver.host, keys / "machines" / machine.host, dirs_exist_ok=True)
    try:
        f.create()
        assert f.healthy()
        Session(leaver.url, password=(keys / "password").read_text().strip()).must("CREATE TABLE wallets AS SELECT generate_series(1, 1000) AS id")

        leaver.roles, successor.roles = None, leaver.roles
        f.write_file()
        ledgerline("certificates", "--file", f.file, "--out", keys).check_returncode()
        successor.start()
        scale = f[1].do("scale", "--file", f.file)
        print(scale.stderr)
        scale.check_returncode()
        leaver.kill()
        time.sleep(5)
        is_healthy = f.healthy(30)
        print(f[1].do("status").stdout.split("\n\n")[0])
        expect_all(("the wallets, at the only gateway", count_at(successor), 1000), ("whether the cluster is healthy", is_healthy, True))
    finally:
        for machine in f.machines:
            machine.kill()
