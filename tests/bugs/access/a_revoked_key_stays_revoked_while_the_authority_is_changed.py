"""S3: a key that was revoked has all access again, once `ledgerline certificates` has been run with a new authority beside the old one.

These are the documented steps: the new authority goes first in `authority.pem`, its key in `authority.key`, and each machine gets its new folder.
Until the old authority is removed everywhere, every key that it ever revoked works, and `--renew` and `--revoke` of its keys have no effect.

Promise: D84 (a machine's key can be revoked), D333, D331.

Cause: `Credentials::write_revocation_list` (crates/operate/ledgerline/src/credentials.rs) puts the serial numbers of all revoked certificates
in one list, which the present authority signs, and overwrites the old list. A list counts only for the certificates of its own issuer, and
`Tls::new` takes an authority with no list for one that has revoked nothing.

Seen: 3 of 3. Control: CONTROL=1 does the same with no new authority. This needs `openssl`.
"""
# Expected to fail until its bug is fixed.
import shutil

from rig import *
from _machines import *

with scratch() as folder:
    office, f = folder / "office", Fleet(folder, [*THREE, "gateway = 1"], ())
    *others, leaked = f.machines

    def hand_out(machines, *flags):
        ledgerline("certificates", "--out", office, "--file", f.file, *flags).check_returncode()
        for machine in machines:
            shutil.copytree(office / "machines" / machine.host, folder / machine.host, dirs_exist_ok=True)
        time.sleep(1.5)

    def leaked_key_reads():
        leaked.start()
        time.sleep(5)
        answer = answer_at(leaked.url, "TABLE cards")
        leaked.kill()
        return answer == "secret"

    hand_out(f.machines)
    os.environ["PGPASSWORD"] = (office / "password").read_text().strip()
    for machine in f.machines:
        machine.words = lambda words=(*machine.words(), "--credentials", folder / machine.host): list(words)
    try:
        f.create()
        assert f.healthy(60)
        Session(f[0].url).must("CREATE TABLE cards AS SELECT 'secret' AS number")
        leaked.kill()
        hand_out(others, "--renew", leaked.host)
        assert not leaked_key_reads(), "the revocation works at first"

        if not os.environ.get("CONTROL"):
            new = subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=Tickets -keyout authority.key".split(),
                                 cwd=office, check=True, capture_output=True, text=True).stdout
            (office / "authority.pem").write_text(new + (office / "authority.pem").read_text())
        hand_out(others)
        expect(leaked_key_reads(), False, what="whether the revoked key reads the cluster's rows")
    finally:
        for machine in f.machines:
            machine.kill()
