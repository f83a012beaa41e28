# An import could not log in where libpq could

## How it showed

Found by the tester of outside assumptions, a model. It refused a certificate of version 1, a self-signed one that was its own root, and another host's under `verify-ca`. An earlier lead added MD5 passwords.

## Cause

All was left to webpki, `verify-ca` meant `verify-full`, and only SCRAM was known.

## Fix

`certificates.rs` reads the key with `x509-parser`. It also trusts a root itself, and a certificate of version 1 that a root has signed, and takes the common name if there is no other. One of version 1 under an intermediate authority is still refused, unless that is in `sslrootcert`. Only the source's URL allows MD5.

## Tests

- `tests/bugs/import/an_import_reaches_a_source_whose_certificate_libpq_takes.py`
- `tests/bugs/import/an_import_logs_in_as_libpq_does.py`

## Cost

With a root certificate, `require` and `verify-ca` no longer check the host's name.
