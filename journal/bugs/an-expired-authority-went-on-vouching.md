# An expired authority went on vouching

Found by the reader of outside services, a model. It is in 0.5.0, and for nodes in 0.4.1. Class S3.

**How it showed.** A certificate of an authority that had expired in 2021 logged in. So did one for the superuser that a client had signed with its own self-signed certificate, which was in `client-authority.pem`.

**Cause.** The TLS library keeps only a trusted certificate's name and key.

**Fix.** Each authority has a verifier of its own, and is asked only for what its certificate allows. Its dates are compared at each handshake. That holds for the nodes' authorities too.
To leave expired ones out when the files are read would have failed open: the old files stay in use if the new ones give no authority at all.

**Test.** `access/only_an_authority_that_is_valid_vouches_for_a_client.py`.
