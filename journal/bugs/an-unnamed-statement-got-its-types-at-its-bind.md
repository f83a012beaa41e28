# An unnamed statement got its types at its Bind

Suspected by a developer from the code, and reproduced by another and by the tester of the late fixes, all models. 0.5.0 has it.

## How it showed

A client parsed an unnamed `UPDATE` while its column was a bigint. A migration to `float8` committed. The client bound the binary bigint 1250, and 6.176e-321 was stored (S1).
The tester also got that from a named statement within a transaction block, if its first run after the migration had a NULL or a text value. [Drafts](../drafts-of-prepared-statements.md) had caused that variant.

## Cause

A Parse was put off if the thread had a plan for its text, on the assumption that the Bind of an unnamed statement follows at once.
And a draft remembered its first types only if they changed in a later *transaction*, although the client could rely on them from its next message on.

## Fix

The gateway tells the session whether the next message is that statement's Bind, and only then is a Parse with inferred types or labels put off. A first run that fails now fixes its types too.
A draft always remembers its first types, unless they are those of a try that was rolled back.

Under PostgreSQL's READ COMMITTED, a Parse of a write with inferred types also waits for an open change of its tables, unless its Bind follows. It used to get the old types for as long as the migration ran, and then 42804, or a cast.
The first try took the writers' lock, as PostgreSQL does. Five stories failed, because a large `UPDATE` holds that lock too, and the statement then began after its rival instead of keeping to its rows. So it passes through the key that only a change of schema or `LOCK TABLE` takes.

## What is no bug

A statement that was described before a migration committed keeps its types, and its values are cast. PostgreSQL does the same for one that was described before the migration began.
At the default level an uncommitted migration has not begun for anybody else, and the client has been told the type.

## Cost

A client that sends a Parse without its Bind mostly asks for a description too, which took a snapshot already. Under PostgreSQL's READ COMMITTED, such a Parse of a write takes one more round trip. That was not measured.

## Tests

`an_unnamed_statement_gets_its_types_at_its_parse.py` and `a_binary_parameter_keeps_its_type_after_a_null_in_the_block_that_prepared_it.py` in `tests/bugs/schema`, and the story `a_write_that_waited_for_a_change_of_type_stores_the_right_value`.
