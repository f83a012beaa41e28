"""S3: Every certificate in `client-authority.pem` can vouch for any role, also one that has expired or says that it is no authority.

Promise: docs/security.md, "A client that shows a bad certificate is refused", and `cert` as in PostgreSQL (D430).

- An authority that has expired goes on vouching, also for certificates that were made after its end.
- A client's own self-signed certificate (CA:FALSE) in the file lets that client in, as it does in PostgreSQL. But its key can
  then sign a certificate for the superuser, which is accepted.

PostgreSQL refuses both, with the same files.

Cause (read): `roots` in crates/base/runtime/src/security.rs gives each certificate to rustls as a trust anchor. webpki keeps only
an anchor's name, key and name constraints, and says that the caller must have validated it (`anchor_from_trusted_cert`:
"No additional checks on the content of the certificate"). Dates, basic constraints and key usage are never looked at.

Fix: leave out a client authority that is outside its dates, at each handshake. Let one with CA:FALSE vouch only for
itself, or refuse such a file.

Showed in 3 of 3 runs. 0.4.1 has no client certificates. The control is ON_POSTGRES=1. CONTROL=1 leaves both out of the file.
"""
# Expected to fail until its bug is fixed.
from _clients import *

with scratch() as folder:
    office = Office(folder)
    office.issue("People", "authority")
    office.issue("Former", "authority", until="20210101000000Z")
    bob, cy = office.issue("bob", "client", by="People"), office.issue("cy", "client", by="Former")
    office.issue("ann", "client")
    made_by_ann = office.issue("ledgerline", "client", by="ann")
    trusted = ["People"] if os.environ.get("CONTROL") else ["People", "Former", "ann"]
    with by_certificate(folder, "".join(map(office.text, trusted)), ["ann", "bob", "cy"]) as (c, keys):
        assert enters(c, "bob", bob), "a good certificate does not work"
        expect_all(("whether a certificate that ann has signed logs in as the superuser", enters(c, "ledgerline", made_by_ann), False),
                   ("whether a certificate of an authority that expired in 2021 logs in", enters(c, "cy", cy), False))
