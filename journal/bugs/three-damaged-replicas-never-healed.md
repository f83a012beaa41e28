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

## Again, once rows stayed in memory

On 069d2e43, seeds 110 and 20347 of `on-sale` ended in the same way. In 20347 two replicas in turn erased their files on a damaged peer's word, and we first took it that peers vouched from their caches. They do read their disks.
But the ambush had marked a row as damaged that those peers had not flushed yet, so it went bad only as it was written, after they had read the rest. The ambush now waits for a flush on every replica.
In 110 no read ever met the damage. Probably those rows were not on those disks either.

A second reader noted that the ambush no longer meets damage beside a replica that is behind.
