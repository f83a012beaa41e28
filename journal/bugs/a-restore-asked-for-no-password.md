# A restore let any user of the machine in

## How it showed

While `restore` filled a new directory, its gateway admitted superusers without a password, and its nodes took any connection.

## Cause

It ran its cluster without credentials.

## Fix

It makes keys and a password for the occasion, readable by their owner alone, and removes them when it has finished.

## Tests

`tests/bugs/access/a_restore_lets_nobody_in_without_a_password.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried killing a restore and logging in throughout its second run, with no password and with
the old cluster's first. Nobody was let in, and the keys that the killed run left were readable by their owner alone.

## Cost

The rows of such a restore pass through TLS.
