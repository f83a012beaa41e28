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

A second review tried to strand a copy on a source that had once been silent, while the other died or came back with an empty disk. It finished in both cases.
That is now `a_copy_returns_to_a_source_that_was_silent_when_the_other_dies_or_loses_its_disk` in `crates/commit/storage/tests/stories`.

## Cost

A source that has missed or refused one request is not asked again while another keeps answering. So a long copy may come from one replica, where it came from two.
