# Full stores were sent more

Found by a reviewer of 0.5.0, a model, on 32 machines and by reading. S4.

## How it showed

Stores that were offered three times what they could read answered 46% of their peak, and were sent 1.8 requests for each answer. Under the on-sale it was 2.9.

## Cause

Nothing budgeted repeated lookups, and a refusal went straight to the next replica. Storage could not tell admission that it was full. A permit stopped counting after a second and then widened the limit, so a slow cluster admitted everybody.

## Fix and cost

The first and third of [the five rules](../five-rules-for-overload.md), which has the figures.

## Test

`tests/bugs/checkouts/an_overload_of_storage_ends_by_itself.py` on real processes, and the simulator's `tests/congestion.rs`.
