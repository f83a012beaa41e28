# A closed source still drew numbers

## How it showed

After a cut-over, a client that said `BEGIN READ WRITE` drew numbers in the source which the target drew too. If the import's user was no superuser, it could also create tables.

## Cause

No trigger fires for `nextval`, and only a superuser may create one for changes of schema.

## Fix

Closing also revokes the rights to draw numbers and to create objects, from their owners too. A function in the source gives them back, and opening calls it.
A superuser is bound by no rights, and can still draw numbers: `a_superuser_draws_no_number_from_a_closed_source` is open.

## Tests

`a_closed_source_changes_no_more` and `a_source_that_is_opened_again_has_its_rights` in tests/bugs/import.

## Attempts to break it

A second reader closed and opened a source with rights of `PUBLIC`, rights that were passed on, and odd names. All came back as the cost below says. A member of `pg_write_all_data` still draws numbers, like a superuser.
To stop those, a sequence's position, name or limit must change. That would spoil every later dump or import of the source, and no limit stops the first number of a sequence that is unused. So it stays open.

## Cost

The command that opens the source by hand has one more statement. A right that somebody other than the owner had granted comes back as the owner's grant.
