# `LOCK` of a view asked for no right below it

Found by a tester who left it as a lead, a model.

## How it showed

A role could lock a view whose tables neither it nor the view's owner could read. PostgreSQL refuses that.

## Cause

Only the relation that the statement named was looked at.

## Fix

`require_sources_of` asks for each layer, with the rights by which the view would read it.

## Tests

`tests/stories/privileges/owners_and_grants.story::locking_a_view_needs_the_right_on_its_table`.
