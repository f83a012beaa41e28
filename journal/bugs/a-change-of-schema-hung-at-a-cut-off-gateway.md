# A change of schema hung at a gateway that was cut off

## How it showed

In the recorder's `zones` (seed 688095370), an `ALTER TABLE` had no answer after 40 s, at a gateway whose zone had lost its network.

## Cause

No single wait was too long. A change of schema is tried again after a timeout, up to 15 times, and a try takes from 2 to 7 s. Three loops each had such a count: the statement's, that of each small transaction within it, and that of a load's commit.
They nest and follow each other. A rewrite that has timed out starts again beside the writers, a failed build tries to withdraw itself, and then the whole statement may be repeated.

## Fix

All three loops now ask one `Retries`. It keeps the count, begins no try later than 30 s after the first timeout, and none at all once the gateway's stream has stood still for 20 s. The last rule is the same for every loop, so they end together.

One deadline for the whole statement was the alternative. But a build may rightly take hours, and meet several stalls that have nothing to do with each other.
The price is that a load no longer outlasts a stop of the whole cluster of 20 to 30 s.

## Tests

`tests/bugs/schema/a_change_of_schema_gives_up_at_a_gateway_that_is_cut_off.py` has nine kinds of statement, each both under way and begun after the cut. Three of the 18 had no answer after 40 s. Now the last comes after 22.5 s.
