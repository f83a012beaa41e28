# A stranger blocked a domain's owner

Found by the tester of open leads, a model.

## How it showed

`ALTER DOMAIN … ADD CHECK` failed with 42501 once another role had a column of that domain.

## Cause

The copies of the check counted as the actor's own changes of those tables.

## Fix

They count as cascaded. The check then runs over rows that its author may not read, as in PostgreSQL, so an error that it raises there loses its text.

## Tests

`tests/stories/privileges/owners_and_grants.story::a_domains_owner_can_constrain_it_although_another_role_uses_it`, `tests/bugs/access/a_failing_change_tells_nothing_of_anothers_rows.py`.
