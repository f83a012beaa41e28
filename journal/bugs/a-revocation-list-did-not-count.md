# A revocation list did not count

Found by the reader of outside services, a model. It is in 0.4.1 for nodes, and in 0.5.0 for clients too. Class S3.

**How it showed.** A revoked client logged in, with nothing in the log, in two cases. Its list had been appended to a file without a last newline. Or the list spelled its issuer as another kind of string than the certificate did.

**Cause.** The library's reader passes over a section that does not begin its line. And issuers were compared by their bytes.

**Fix.** Every file of certificates or lists is split at each `-----BEGIN` first, which also covers a byte order mark. Names are compared as RFC 5280 has it, in one place, also when an authority falls with its issuer.

**Tests.** `access/a_revocation_list_counts_after_one_without_a_final_newline.py` and `access/a_revocation_list_counts_however_its_issuer_is_encoded.py`.

**The first fix caused a hole** (S3, never released), which the tester of these fixes, a model, found. It took `-----BEGIN` anywhere in a line for a section, so an authority that had been commented out was trusted again. A section must now begin its line, or follow a byte order mark or another's end. `access/an_authority_that_is_commented_out_vouches_for_nobody.py` shows it.
