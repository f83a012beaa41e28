# Swapped labels did not count as a REVOKE

Suspected by an earlier reader of the code, a model, and first shown for this fix.

## How it showed

An open transaction still got a row through a view, a policy or a definer's function, after two labels of an enum had swapped names so as to hide it. So it did after a swap of two sequences or types that a quoted body names, or of two columns that are read as JSON.

## Cause

Only the names of relations, routines and columns counted, and only for a quoted body that mentions them.

## Fix

Code can go by a label or a column's name without mentioning it, as in `owner::text = current_user`. So any renamed label, and any column that takes another's name, withdraws every view, policy and definer from open transactions. A quoted body is also withdrawn if it mentions a sequence or a type that is renamed.

A composite type's own fields cannot be renamed. Domains' checks and publications' filters were tried too, and were right.

## Tests

`tests/stories/privileges/revokes_in_open_transactions.story::renamed_labels_fields_and_sequences_count_as_a_revoke`, and `tests/bugs/feed/filters_and_domains_keep_their_members_when_labels_are_swapped.py`, which held before.

## Cost

Such a rename may give one needless 40001 to an ordinary role's transaction that is open at that moment.
