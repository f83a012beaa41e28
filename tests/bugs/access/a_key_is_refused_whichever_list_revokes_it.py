"""S3: a revoked key still has all access to the cluster, if its authority's newer revocation list follows an older one in `revoked.pem`.

audit.md says that the file holds "revocation lists", so adding the new list to it is the natural way to keep those of other authorities.
A newly started cluster does the same. The revoked key here exports a table.

Promise: D84 (a machine's key can be revoked), D333 (a machine refuses new connections with the old key as soon as it has the files).

Cause: `Tls::new` (crates/base/runtime/src/security.rs) hands rustls "any number of revocation lists". webpki consults only the first one whose
issuer fits, and never looks at their dates or numbers.

Seen: 3 of 3. Control: CONTROL=1 puts the same two lists in the other order.
"""
# Expected to fail until its bug is fixed.
import shutil

from rig import *
from _machines import *

with scratch() as folder:
    office, f = folder / "office", Fleet(folder, [*THREE, "gateway = 1"], ())
    ledgerline("certificates", "--out", office, "--file", f.file).check_returncode()
    for machine in f.machines:
        machine.keys = shutil.copytree(office / "machines" / machine.host, folder / f"keys-{machine.host}")
        machine.words = lambda words=(*machine.words(), "--credentials", machine.keys): list(words)
    *others, leaked = f.machines
    password = (office / "password").read_text().strip()
    try:
        f.create()
        assert f.healthy(60)
        leaked.kill()
        lists = [(office / "revoked.pem").read_text()]
        ledgerline("certificates", "--out", office, "--file", f.file, "--renew", leaked.host).check_returncode()
        lists.insert(0 if os.environ.get("CONTROL") else 1, (office / "revoked.pem").read_text())
        for machine in others:
            (machine.keys / "revoked.pem").write_text("".join(lists))
        time.sleep(2)
        Session(f[0].url, password=password).must("CREATE TABLE cards AS SELECT 'written after the revocation' AS number")

        leaked.start()
        time.sleep(5)
        try:
            export = leaked.do("export", "--to", folder / "export", timeout=20)
            print(export.stdout, export.stderr[-300:])
        except subprocess.TimeoutExpired:
            pass
        expect((folder / "export/export.json").exists(), False, what="whether the revoked key has read the cluster's rows")
    finally:
        for machine in f.machines:
            machine.kill()
