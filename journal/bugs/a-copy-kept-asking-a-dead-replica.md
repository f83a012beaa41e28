# A copy kept asking a dead replica

## How it showed

In storm 52003588 a machine was destroyed, and one of its ranges had not been rebuilt after 30 s.

## Cause

The node that was to copy the range had just been paused for four seconds. That seems to have gone into the latencies of its sources, which are capped at a second, as is a dead one's.
It went on choosing the dead one, and waited twice as long each time.

## Fix

A copy passes over a source that has owed an answer for a second, unless all have.

## Tests

That storm is among the seeds that once failed. A change to any role may send it down another path.

## Attempts to break it

None yet.

## Cost

None.
