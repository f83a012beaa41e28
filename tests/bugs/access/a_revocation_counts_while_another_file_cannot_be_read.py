"""S3: a new `revoked.pem` is ignored while the machine's `node.key` is missing or unreadable, so the revoked key goes on reading and committing.

That is the state after a key has been copied with the wrong owner, or a copy has broken off. The log says only that the old certificates are kept.
Seen once each, and not judged here: a list that is cut short also voids the whole one before it, and a list in DER is ignored.

Promise: D84, D333; docs/audit.md ("If the new files do not work together, a process keeps the old ones ... The new revocations count even so").
Cause: `Known::renew` (crates/base/runtime/src/security/renewal.rs) returns at `(self.read)()?`, before it looks at the revocations.
Seen 3 of 3 times. 0.4.0 has it too. With CONTROL=1 `node.key` is there, and empty.
"""
# Slow set: takes long.
from rig import *
from _machines import THREE, Fleet

CONFIGURATION = """[ca]
default_ca = ours
[ours]
database = index
new_certs_dir = .
rand_serial = yes
default_md = sha256
default_days = 9
default_crl_days = 9
policy = any
[any]
commonName = supplied
[authority]
basicConstraints = critical,CA:true
[node]
subjectAltName = DNS:node.ledgerline.invalid
extendedKeyUsage = serverAuth,clientAuth
"""
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"

with scratch() as folder:
    def openssl(line):
        subprocess.run(["openssl", *line.split()], cwd=folder, check=True, capture_output=True)

    def as_authority(name, line):
        openssl(f"ca -batch -notext -config ca.cnf -cert {name}.pem -keyfile {name}.key {line}")

    def issue(name, issuer, kind):
        openssl(f"req {NEW_KEY} -subj /CN={name.split('/')[0]} -keyout {name}.key -out request")
        as_authority(issuer, f"-extensions {kind} -in request -out {name}.pem")

    def text(*names):
        return "".join((folder / f"{name}.pem").read_text() for name in names)

    (folder / "ca.cnf").write_text(CONFIGURATION)
    (folder / "index").touch()
    openssl(f"req -x509 {NEW_KEY} -subj /CN=root -keyout root.key -out root.pem")
    f = Fleet(folder, [*THREE, "gateway = 1"], ())
    *others, leaked = f.machines
    for machine in f.machines:
        machine.keys = folder / machine.host
        machine.keys.mkdir()
        issue(f"{machine.host}/node", "root", "node")
        (machine.keys / "authority.pem").write_text(text("root"))
        (machine.keys / "password").write_text("first")
        machine.words = lambda words=(*machine.words(), "--credentials", machine.keys): list(words)
    try:
        f.create()
        assert f.healthy(60)
        sound, revoked = Session(f[0].url, password="first"), Session(leaked.url, password="first")
        sound.must("CREATE TABLE cards AS SELECT 'old' AS number")
        assert revoked("TABLE cards") == "old"

        as_authority("root", f"-revoke {leaked.host}/node.pem")
        for machine in others:
            (machine.keys / "node.key").unlink()
            if os.environ.get("CONTROL"):
                (machine.keys / "node.key").touch()
            as_authority("root", f"-gencrl -out {machine.host}/revoked.pem")
        time.sleep(6)
        sound.must("UPDATE cards SET number = 'new'")
        expect_all(("the revoked machine reads a later commit", revoked("TABLE cards") == "new", False),
                   ("the revoked machine commits", revoked("DELETE FROM cards") == 1, False))
    finally:
        for machine in f.machines:
            machine.kill()
