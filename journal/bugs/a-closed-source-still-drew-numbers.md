# A closed source still drew numbers

## How it showed

After a cut-over, a client that said `BEGIN READ WRITE` drew numbers in the source which the target drew too. If the import's user was no superuser, it could also create tables.

## Cause

No trigger fires for `nextval`, and only a superuser may create one for changes of schema.

## Fix

Closing also revokes the rights to draw numbers and to create objects, from their owners too. A function in the source gives them back, and opening calls it.
A superuser is bound by no rights, which took [another fix](a-superuser-drew-numbers-in-a-closed-source.md).

## Tests

`a_closed_source_changes_no_more` and `a_source_that_is_opened_again_has_its_rights` in tests/bugs/import.

## Attempts to break it

A second review closed and opened a source with rights of `PUBLIC`, rights that were passed on, and odd names. All came back as the cost below says. A member of `pg_write_all_data` still drew numbers, like a superuser.
To stop those, a sequence's position, name or limit must change. That shows in every later dump of the source, and no limit stops the first number of a sequence that is unused.

A third review looked for any other way. For a superuser, `nextval` can fail or wait for four reasons only:

| reason | its drawback |
|---|---|
| The transaction is read-only | The client decides that |
| The sequence is locked | A lock needs a session or a prepared transaction that never ends. That holds back vacuum, and the client hangs |
| The name leads to no sequence | Reads of the sequence fail too, and whoever has its oid still draws |
| The position is at the limit | The limit cannot go below the first number. So the position of an unused sequence must move, and dumps of the source have other limits |

The other fix takes the last of these, and keeps what is needed to undo it.

## Cost

The command that opens the source by hand has one more statement. A right that somebody other than the owner had granted comes back as the owner's grant.
