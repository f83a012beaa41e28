# A crowd failed idle roles and superusers

## How it showed

After [the fix for tiny sessions](tiny-sessions-added-up.md), one role filled a gateway of 256 MB with cursors. Another role, which had 4,000 idle connections, then got 53200 for inserts of one row.

If the crowd's role was a superuser, it could still log in, but not run `pg_terminate_backend`.

## Cause

A role's connections counted as memory that it held, and so did whatever their last statements had freed. That made the idle role a crowd too.
A superuser was spared only at its login.

## Fix

Connections count against a role's statements only if no other role is known to hold much. What a session keeps is counted again when a request has been answered.
It now includes channels, and what a setting takes besides its text. Without that, a crowd that held those would be taken for an idle one.
A superuser that logs in where another role would be refused is not held to the falling allowance. The other limits still apply to it.

## Tests

In `tests/bugs/limits`:

- `a_crowd_fails_no_role_that_only_has_many_connections.py`
- `a_superuser_can_end_the_crowd_of_its_own_role.py`
- `many_channels_and_settings_stay_within_the_gateways_memory.py`

## Attempts to break it

A second review had 1,500 sessions of a role without grants fill a gateway of 256 MB with prepared statements, with open cursors and savepoints, and with settings.
The peak was 253 MB, each insert of another role succeeded, and both roles were served in full once the crowd had left. Two roles that work together were not tried.

## Cost

While memory is scarce, a session adds up what it keeps once more for each request. A superuser's crowd that goes on logging in has no bound but the limit on connections.
