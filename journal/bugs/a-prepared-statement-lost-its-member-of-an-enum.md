# A prepared statement lost its member of an enum

Found by a tester, a model.

## How it showed

After a label was renamed, a prepared statement that named it failed with 22P02. Once the name was used again, it stored the other member.

## Cause

Any new catalog had the statement's text bound again.

## Fix

A plan lists the labels that it has read. If a later plan reads them otherwise, and the statement's tables and search path are the same, the statement is planned with the old meanings.

To treat them as literals of times are would have taken every statement with a label off the path of single reads. Costs: after such a rename the statement is planned at each run, and preparing a named statement with a label always takes a snapshot.

## Test

`prepared_statements/parameters::a_prepared_statement_keeps_its_member_of_an_enum_through_a_rename`, and the story `tests/stories/prepared_statements/prepared_meanings.story`.
