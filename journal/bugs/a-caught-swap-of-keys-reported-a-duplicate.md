# A caught swap of keys reported a duplicate

Found by a tester of the fixes, a model. It came with [an earlier fix](a-caught-write-returned-unchecked-rows.md), and was in no release.

**How it showed.** A `RETURN QUERY UPDATE` shifted unique values, and broke a check in a later row. It reported 23505, so its handler for the check was missed.

**Cause.** The rows before the failure were blamed for a key that a row which was not reached would have freed.

**Fix.** That part of the earlier fix is undone. PostgreSQL's answer depends on the order of its heap, which we do not have, so we cannot tell this case from one in which it does report the duplicate. The later row's error is at least always a real one.

**Test.** `writes/writes_in_with::a_caught_update_that_swaps_keys_reports_its_real_error`. What this opened again has [a later fix](a-caught-update-missed-its-first-error.md).
