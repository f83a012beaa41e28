# A reset lost the default role

Found by the tester of clients, a model.

## How it showed

After `RESET SESSION AUTHORIZATION`, a pooled session no longer had the role of its `ALTER ROLE … SET role`, and read past its policies.

## Cause

The reset set `role` to none.

## Fix

It sets the role that the session began with, or none if the right to that has been lost.

## Tests

`tests/stories/privileges/roles.story::resetting_the_session_user_brings_back_the_default_role`.
