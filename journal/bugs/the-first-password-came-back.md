# The cluster's first password could not be retired

## How it showed

`ALTER ROLE ledgerline PASSWORD NULL` brought it back, the console took it for ever, and a machine whose key was revoked still had a copy
that worked.

## Cause

A removed password was stored as one that had never been set. The console knew only the file. Revoking a key changed no other secret.

## Fix

A removed password is stored as a verifier that nothing satisfies. The console checks the catalog's verifier. `certificates --renew` and
`--revoke` replace the first password and the token for metrics.

## Tests

`the_first_password_does_not_come_back` in `crates/sql/session/tests/roles.rs`.
`each_machine_has_a_key_of_its_own_which_can_be_renewed_and_revoked` in the cluster tests.
`tests/bugs/access/the_clusters_first_password_can_be_retired.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried an empty password, `CURRENT_USER`, other changes of the role, a restart and a restore.
The first password opened neither SQL nor the console.

## Cost

Each supervisor with credentials reads one row a minute, and one every two seconds while its console is visited. One that starts while the
cluster is down answers a password with 503 until it has read that row, and one that is cut off goes by the last that it read. After a
renewal Prometheus needs the new token.
