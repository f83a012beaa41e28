# A default kept its column's old precision

Found by the tester of clients and SQL, a model, from an earlier tester's lead.

## How it showed

After a `time(0)` column was widened its default stayed rounded, and that of an `interval(0)` did not.

## Cause

A time's literal was stored after it had been rounded, and an interval's stayed text. PostgreSQL does the reverse.

## Fix

A time's literal is stored whole, and an interval's as it was read. A default that 0.4.0 has rounded stays so.

## Test

`stored_sql/changed_columns_and_types::a_default_follows_a_wider_precision_as_in_postgresql`.
