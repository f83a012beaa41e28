# Stored SQL was not what had been written

Found by the tester of outside assumptions, a model.

## How it showed

In a view, a default, a check or a policy, a cast to `pg_catalog.bpchar` kept one character, and `"Rate" => 3` went to the parameter `rate`.

## Cause

Stored SQL is the text of libpg_query's deparser, and nothing checked it. It writes that type as `char`, and does not quote the names of arguments, windows and `USING` aliases.

## Fix

`parser/src/deparse.rs` mends those in the tree. It then parses the text again and compares the trees. A definition that would change is refused with 0A000.

## Tests

`stored_sql/changed_columns_and_types::stored_sql_means_what_was_written` and `row_security/policies::a_policy_means_what_was_written` in `tests/stories`.
