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
But the ambush had marked a row as damaged that those peers had not flushed yet, so it went bad only as it was written, after they had read the rest. So we had the ambush wait for a flush on every replica.
In 110 no read ever met the damage. Probably those rows were not on those disks either.

## That wait hid a real loss

The quarantine promises that a peer has read its copy *from its disk*. A row that the peer had not flushed was read from its memory, and the file that became its last copy was never read.
It takes a disk that spoils a write, beside damage on both other replicas, so it is far beyond the fault model. But it is just what the ambush is for.

Seed 20347 takes another path by now. With the wait removed and the ambush laid in every storm, seeds 1 and 128 of the first 500 lost a row for good. In both, one peer lacked the row when it was marked.
With damage only to rows that were on the disk, all 500 passed, so that is the whole cause.

**Fix.** A peer is asked to flush first, and then reads at an epoch after that flush. A repair takes about two seconds longer.

**Tests.** The ambush waits for the flush in only two cases of five. Otherwise rows go bad as they are written, and a second verifier reads them once they are. In two cases of five the last replica is paused or off, up to 1.6 s behind.
The mutant "a peer reads its rows before it has flushed them" takes the rule away. It survived three minutes, until the ambush was aimed at rows that a peer lacks. With the ambush in every storm, seed 12 catches it.
