# `sslmode=prefer` meant plain text

## How it showed

`import` read a database unencrypted from a source that offers TLS.

## Cause

The importer shares the benchmark's client, which took `prefer` and no mode at all for `allow`.

## Fix

`prefer` asks for TLS first. It is the importer's default on both sides and for `pg_dump`, after `PGSSLMODE`.

## Tests

In `tests/bugs/import`: `an_import_uses_tls_when_asked_to_prefer_it.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried no mode, `prefer`, `require` and `verify-full` in the URL, and `PGSSLMODE` as `disable`, `require` and nonsense, against a source that declines TLS. Only `disable` did not ask for TLS, the strict modes sent nothing more, and nonsense was refused. The target's side and `pg_dump` were not tried.

## Cost

The copy is encrypted where it was not. A server whose TLS fails needs `sslmode=disable`.
