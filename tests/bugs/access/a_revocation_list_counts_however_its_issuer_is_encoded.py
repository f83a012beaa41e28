"""S3: A revoked client still logs in, and nothing is logged, if the list spells its issuer as a UTF8String and the certificate as a PrintableString.

Promise: docs/audit.md, "A certificate is refused if any list in `revoked.pem` names it", and docs/security.md (D430).

That comes about when an authority's certificate is made again, with the same key and name, by a tool with another default.
RFC 5280, section 7.1, says that the two names are equal. `openssl verify -crl_check` calls the certificate revoked, which this checks.

Cause (read, and shown by the control): `Revocations::covers` in crates/base/runtime/src/security/revocation.rs compares the
issuers' raw bytes, for serial numbers of under 16 bytes. A list that matches no authority is taken in silently.

Fix: compare the names' decoded attributes, without case, or match by the authority's key identifier too.

Showed in 3 of 3 runs. 0.4.1 has no client certificates, but the same comparison for nodes (read, not tried).
CONTROL=1 makes the list with the authority's first certificate.
"""
# Expected to fail until its bug is fixed.
from _clients import *

with scratch() as folder:
    office = Office(folder)
    office.openssl("genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-256 -out Earlier.key")
    shutil.copy(folder / "Earlier.key", folder / "Later.key")
    for file, strings in [("Earlier", "default"), ("Later", "utf8only")]:
        (folder / "name.conf").write_text(f"[req]\nstring_mask={strings}\ndistinguished_name=name\n[name]\n")
        office.openssl(f"req -x509 -config name.conf -key {file}.key -subj /CN=People -addext basicConstraints=critical,CA:TRUE -out {file}.pem")
    ann, bob = (office.issue(it, "client", by="Earlier") for it in ("ann", "bob"))
    with by_certificate(folder, office.text("Earlier") + office.text("Later"), ["ann", "bob"]) as (c, keys):
        assert enters(c, "bob", bob), "the certificate does not work"
        with open(keys / "revoked.pem", "a") as lists:
            lists.write(office.revoke("bob", by="Earlier" if os.environ.get("CONTROL") else "Later"))
        verdict = subprocess.run("openssl verify -crl_check -CAfile Later.pem -CRLfile list.pem bob.pem".split(), cwd=folder, capture_output=True, text=True)
        assert "certificate revoked" in verdict.stdout + verdict.stderr, verdict
        time.sleep(1.5)
        assert enters(c, "ann", ann), "a good certificate no longer works"
        expect(enters(c, "bob", bob), False, what="whether the revoked bob logs in")
