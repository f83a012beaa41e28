# A timeout came before a refusal

Found by a tester of earlier fixes, a model.

## How it showed

At a paused gateway, a revoked role got 57014 for a right guess and 42501 for a wrong one.

## Cause

The wait for the confirmation of rights was itself ended by the statement's timeout, which had run out.

## Fix

After a failure, the confirmation has 250 ms in which nothing ends it. To make it wholly uninterruptible would have let a stall hold a timeout up for 2 s.

**The time of the refusal still tells that bit.** Stopping the statement when the answer comes only shortens the difference. Only asking first removes it, at a round trip for each later query. [That was done later](the-time-of-a-refusal-told-a-revoked-value.md), and took the place of this fix.

Cost: during a stall, an ordinary role's timeout may be 250 ms late.

## Test

`tests/bugs/access/a_paused_gateway_tells_no_revoked_value_by_a_timeout.py`
