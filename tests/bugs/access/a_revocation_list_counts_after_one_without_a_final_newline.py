"""S3: A revoked client still logs in, and nothing is logged, if its list was appended to a `revoked.pem` that did not end in a newline.

Promise: docs/security.md, "To revoke a certificate, add its authority's revocation list to `revoked.pem`. New connections are
refused within a second" (D430), and the invariant of revocation.rs, "a certificate that any list names is refused".

A list that comes from an HTTP API, from JSON or from a shell's "$(…)" often has no final newline. The first such list works. The
next `>> revoked.pem` then gives the line `-----END X509 CRL----------BEGIN X509 CRL-----`.

Cause (read, and shown by the control): `sections` in crates/base/runtime/src/security.rs uses the PEM reader of rustls-pki-types.
That takes any line which *begins* with the end marker as the end, drops the rest of the line, and passes over all text
outside a section. So the second list vanishes without an error, and the files count as good. OpenSSL rejects such a file.
`Known::add_revocations` would find the list, but runs only after an error.

Fix: split the text at each `-----BEGIN`, as `add_revocations` does, and treat a marker that gave no section as an error.

Showed in 3 of 3 runs. A revoked node's key gets in by the same route, in 0.5.0 and in 0.4.1 (one run each).
0.4.1 has no client certificates.
CONTROL=1 gives the first list its newline.
"""
# Expected to fail until its bug is fixed.
from _clients import *

with scratch() as folder:
    office = Office(folder)
    office.issue("People", "authority")
    ann, bob, cy = (office.issue(it, "client", by="People") for it in ("ann", "bob", "cy"))
    with by_certificate(folder, office.text("People"), ["ann", "bob", "cy"]) as (c, keys):
        def add(text):
            with open(keys / "revoked.pem", "a") as lists:
                lists.write(text)
            time.sleep(1.5)

        assert enters(c, "ann", ann) and enters(c, "bob", bob), "the certificates do not work"
        first = office.revoke("ann", by="People")
        add(first if os.environ.get("CONTROL") else first.rstrip())
        assert not enters(c, "ann", ann) and enters(c, "bob", bob), "the first list does not count as it should"

        add(office.revoke("bob", by="People"))
        is_in = enters(c, "bob", bob)
        assert enters(c, "cy", cy), "a good certificate no longer works"
        has_warned = any("WARN" in line and "refused a login" not in line and ("revo" in line or "certificate" in line)
                         for line in c.log.read_text().splitlines())
        expect(is_in and not has_warned, False, what="whether the revoked bob logs in, with no warning about the list")
