# Precision locks

**The problem.** A scan counted as having read every row that it rejected, so buyers who each looked for their own seats in one event failed each other.
**The decision.** Checkers test a changed row against the scan's filters, and writers show them their pending rows.
**The number.** With 80 buyers in one event, 46 failures for each commit became none, and 11 commits a second became 532.

## How we knew

The transaction is two statements. It updates `WHERE event = 1 AND cart = $mine`, which scans the event's 400 seats and matches one, and then adds to the
event's count. No two clients ever want the same seat. But a delta passes others only if all of its transaction's reads are still true, and the scan's range had always changed.

| clients | | commits/s | 40001 for each commit | attempts refused for each commit |
|--:|---|--:|--:|--:|
| 8 | before | 21 | 6.1 | 23 |
| | after | 145 | 0 | 0.3 |
| 80 | before | 11 | 46 | 198 |
| | after | 532 | 0 | 0.06 |

These are single runs of 5 s, side by side, on a machine that was loaded to three times its cores, with binaries that were not fully optimized. Trust the counts, and not the rates.

## The options

Only the last was built whole. The others were turned down on paper.

1. **Compare at the gateway.** When a checker objects to a row, read it at both epochs and apply the filter. Checkers stay ignorant of values, and any condition
   could be used. But each changed row costs two round trips, during which others change more. And it says nothing about *pending* writes, so those who scan one range
   would still commit one at a time. We kept it as the fallback of a refresh, where it also passes changes to columns that a scan did not use.
2. **Keep every row's old and new image at the checker,** as HyPer's undo buffers do. A checker would need the old row of every write, which no stream carries.
3. **Let the reader supply the old half.** The reader knows which rows matched at its snapshot, so it lists them as keys. The checker then needs only *new* rows.
   It already kept the last megabyte of its stream, to hand rows to waiters. For pending writes, the check carries the row.

## What it costs the on-sale

Nothing. A gateway thread shows rows only for tables on which it has itself held a precision lock. A write that is not shown is taken to match, which costs a
short wait and no wrong answer.

## What could have gone wrong

- **An early grant is a promise about the row that was shown.** If the transaction then writes another, the grant must not be used.
- **A refresh asks about an epoch in the past,** and a checker has only each key's last row. It now remembers when the key changed before that.
- **A scan over the transaction's own delta** matches on a sum that storage never held. It counts as read whole.

The simulator's oracle applies the filters to its own history, with its own code, and requires the rows that a client wanted to be the same at commit.
Seven planted bugs each take away one rule, and each was caught within about fifty seeds. An eighth, in the rule about a refresh, survived some hundreds:
it needs two changes of one row around the refresh's epoch. A story of the checker holds that rule instead.

## What is left

Only conditions that storage can apply are used. A new entry in a secondary index does not say what its row holds, so an insert still conflicts with a scan of that index.
