# Three damaged replicas never healed

## How it showed

On 13a92d78, one of 9,000 fresh storms from 8,100,000 failed for want of progress (seed 8107730). Three storage nodes still kept their damaged files when the time ran out.

## Cause

The storm had destroyed the only two copies of one row. The third replica had come back from a partition and was replaying the stream, 1.6 s behind. A moment later the journals trimmed what it lacked, the row's last write included.
It then rightly refused to serve its older row, and the others rightly kept their files. The ambush is meant to leave every row somewhere, and took "ready" for "has every row". But a store may be two seconds behind and ready.

The trace also showed a fault of the product. A store learnt the present only from readers and from the topology. One that nobody read from called itself ready while it replayed, however far behind it was, and a rolling restart goes by that word.

## Fix

A store also takes the present from the cut that its routers send with each batch. The ambush waits until every replica has applied the newest epoch. Its damage and its assertions are unchanged.

## Tests

`it_is_not_ready_while_it_replays_old_epochs` in storage's stories. The seed passes, but now damages other rows, 25 ms later. So did 1,500 from 8,100,000.
