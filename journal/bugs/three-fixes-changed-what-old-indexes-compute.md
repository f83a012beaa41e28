# Three fixes changed what old indexes compute

Found by the tester of the operator's tools, a model, before any release had them.

## How it showed

After an upgrade from 0.4.0, indexes missed rows and unique ones took duplicates, if they rested on `E'\v'` in a body, on a function that an extension hid, or on an `IN` list of reals with a column.

## Cause

Stored SQL is bound anew by each release, and those fixes gave it another meaning. The old entries stayed.

## Fix

A routine and a stored expression say which `Rules` they were written under. Old ones keep 0.4.0's, and so does all that is stored before `ledgerline upgrade`. Putting such indexes out of use until a REINDEX was rejected: a unique one would have refused writes that worked.

## Test

`backup/an_index_of_0_4_0_is_right_after_the_upgrade.py`.

One of its six cases still fails, and moved to the marked `backup/an_old_index_with_a_list_of_reals_does_what_it_says.py`: the old index admits what it admitted on 0.4.0, though a new query reads its condition otherwise. [That was fixed later](an-old-index-kept-its-wrong-reading.md).

The tester of this fix found that an upsert no longer matched such an index. Its condition is now bound by the index's rules too (`backup/an_upsert_finds_its_old_partial_index_after_the_upgrade.py`). A first try matched only constants that are exact as reals.
