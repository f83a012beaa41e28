# Two sound replicas could outdate each other's replies for ever

## How it showed

By reading, and then in a test of the router. One replica of the sequencer is dead, and requests take some 50 ms longer to reach the second than the third. If they are also far apart,
as a lone reader's are, no snapshot is given.

## Cause

The slow reply names a later [pulse](a-machine-is-put-back-with-its-memory.md) of the quick replica, whose reply is then replaced by its next. But that names a later pulse of the slow one, and so on.

## Fix

The reply that serves in another's place keeps the first one's word on the other replicas' pulses. That was also given after the request had left, which is all that a reader relies on.

## Tests

`two_that_always_answer_some_pulses_apart_give_a_snapshot` and `a_later_reply_does_not_undo_what_the_first_showed_of_another` in `router`.

## Attempts to break it

A second review found by reading that the first reply may come from a disk that has been replaced, and the later one from its successor. The old disk's word then hid that a third replica had been put back,
and with both faults at once a snapshot could have been stale. The first word is now kept only if both replies have the same tenure.
The test is `a_replaced_disk_does_not_hide_what_its_successor_knows_of_another`.
A third read that change and found nothing: the successor's reply is taken whole only once, so the two cannot outdate each other for ever.

## Cost

None.
