# A row whose index entry failed could not be deleted

Found by the tester of SQL, a model.

## How it showed

Once an index's expression failed for a stored row, that row could be neither deleted nor mended. A dropped search configuration did that, and so did a domain's new check.

## Cause

A write finds an old row's entries by computing them again. PostgreSQL leaves them to its vacuum.

## Fix

If that fails, the write searches the index for the entries that lead to the row (`write/lost_entries.rs`). An update that changes nothing of which the entry is made leaves it alone.
To refuse the two changes of schema was not chosen: PostgreSQL runs them, and an expression may come to fail in other ways.

It still fails while that index is being filled, and where a statement is so large that it rewrites the table and keeps such a row.

Cost: each such write reads the whole index once. Other writes do nothing new.

## Test

`text_search/queries_and_configurations::a_row_can_be_deleted_after_its_search_configuration_is_dropped`, and the story `tests/stories/indexes/lost_entries.story`, which has a mutant.
