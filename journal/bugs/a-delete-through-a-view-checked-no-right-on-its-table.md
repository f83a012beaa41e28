# A DELETE through a view checked no right on its table

Found by the tester of rights, a model.

## How it showed

A role that could read one column deleted all rows, through its own temporary view.

## Cause

INSERT and UPDATE asked for their rights below a view only because they ask for those on their columns. DELETE has no columns.

## Fix

Making a view the target of any write asks for that command's right at every layer. The binder also records each right that it asks for.
`Binder::finish` refuses a plan that scans a table with no record, or writes one without a record of that command. So the next omission fails for everybody, superusers too.

## Tests

`tests/stories/privileges/owners_and_grants.story::a_delete_through_a_view_needs_the_right_on_its_table`. Without the check, every script's DELETE through a view fails too.
With both the check and that refusal taken out, `scripts/compare-rights --only DELETE` reports 22 of its 105 statements. With them it reports none.

## Cost

One more walk over a plan when it is made, and nothing when it runs.
