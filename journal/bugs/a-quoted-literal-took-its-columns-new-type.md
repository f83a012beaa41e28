# A quoted literal took its column's new type

Found by the tester of SQL, a model.

## How it showed

After `ALTER COLUMN … TYPE text`, a partial index's `active = 't'` matched no row, so a unique one admitted duplicates. `zip BETWEEN '1000' AND '99999'` became a comparison of texts.

## Cause

The expression is printed and bound again. Only the literals that have a reference, such as dates, were printed with their types.

## Fix

The printed draft is first bound over the old columns, which tells each string's type, and gets a cast for it. The change then keeps the meaning or fails with 42883, as in PostgreSQL.

With that alone, a `varchar` with `CHECK (state IN ('new', 'paid'))` could not have become an enum. PostgreSQL has a cast to text on such a column. That was first guessed from the text, and is now [found exactly](an-implied-cast-was-lost-with-its-columns-type.md).

The first try missed the second column of one `ALTER TABLE`, whose expression was a draft by then. A comparison with PostgreSQL caught it.

Cost: as in PostgreSQL, a `text` column that such an expression compares with a string no longer becomes an enum, until that is dropped.

## Test

`stored_sql/changed_columns_and_types::a_quoted_literal_keeps_its_type_when_its_column_gets_another`, and the story `tests/stories/stored_sql/retyped_literals.story`, which has a mutant.
