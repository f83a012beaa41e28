# A caught update missed its first error

Found by a tester of the fixes, a model.

**How it showed.** A `RETURN QUERY UPDATE` made a duplicate key in one row, and broke NOT NULL or a check in a later one. Its handler got the later error. Nothing wrong was stored.

**Cause.** An update's keys are judged at its end. [A first fix](a-caught-swap-of-keys-reported-a-duplicate.md) judged those of the rows before the failure, and was undone: it blamed keys that a later row would have freed.

**Fix.** The failed update says which of its rows it has not reached. Those are taken as gone while the earlier rows' keys are judged, so a duplicate that remains is one in any order. The failed row keeps its keys if its error is a NULL in a unique column, since it can get no others. All of this is undone with the block.

**What is left.** If the key's holder was not reached, or is the failed row, PostgreSQL's answer depends on the order of its heap. The same three rows give 23505 there if they were inserted in one order, and 23514 in the other. We keep no such order, so no rule is right for both. We report the later row's error. For a NULL in a unique column we report the duplicate, as PostgreSQL does for rows that were inserted in the order of their keys. A `MERGE` that shifts keys, and updates of partitioned tables, still report the later error.

**Tests.** `writes/writes_in_with::a_caught_update_reports_its_first_error_and_a_cursor_keeps_its_join` and `writes/writes_in_with::the_rarest_caught_writes_and_cursors_go_as_in_postgresql`. The test of what is left [was wrong](a-caught-shift-of-keys-has-no-one-answer.md).
