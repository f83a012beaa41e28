"""S3: a machine whose intermediate has been revoked goes on reading and committing, if that intermediate is in `authority.pem` and not in `node.pem`.

New connections are refused, and the log says so, so the operator takes the machine for shut out.

Promise: D84, D333; docs/audit.md ("A revoked intermediate vouches for nobody"); SECURITY.md (within two seconds, "on open connections too").
Cause: `count_revoked` (crates/base/runtime/src/security/screened.rs) looks only at the certificates that the peer sent, and not at the anchor.
Seen 3 of 3 times. 0.4.0 has it too, since it closes no connection at all. With CONTROL=1 the machine's `node.pem` has the intermediate as well.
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
    issue("branch", "root", "authority")
    f = Fleet(folder, [*THREE, "gateway = 1"], ())
    *others, leaked = f.machines
    for machine in f.machines:
        machine.keys = folder / machine.host
        machine.keys.mkdir()
        issue(f"{machine.host}/node", "branch" if machine is leaked else "root", "node")
        (machine.keys / "authority.pem").write_text(text("root", "branch"))
        (machine.keys / "password").write_text("first")
        machine.words = lambda words=(*machine.words(), "--credentials", machine.keys): list(words)
    if os.environ.get("CONTROL"):
        (leaked.keys / "node.pem").write_text(text(f"{leaked.host}/node", "branch"))
    try:
        f.create()
        assert f.healthy(60)
        sound, revoked = Session(f[0].url, password="first"), Session(leaked.url, password="first")
        sound.must("CREATE TABLE cards AS SELECT 'old' AS number")
        assert revoked("TABLE cards") == "old"

        as_authority("root", "-revoke branch.pem")
        for machine in others:
            as_authority("root", f"-gencrl -out {machine.host}/revoked.pem")
        time.sleep(6)
        sound.must("UPDATE cards SET number = 'new'")
        expect_all(("the revoked machine reads a later commit", revoked("TABLE cards") == "new", False),
                   ("the revoked machine commits", revoked("DELETE FROM cards") == 1, False))
    finally:
        for machine in f.machines:
            machine.kill()
