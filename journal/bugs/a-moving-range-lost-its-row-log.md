# A moving range lost its row log

The recorder crashed all three old replicas of a range while it moved. Every slot then ended with 55000, although no disk was lost. Release 0.4.1 has the same bug.

Placement let the repair of rows go ahead where only silent nodes had the row log, and kept those nodes in the cluster for its sake. But it took them out of the range.
They came back at their last flush, and replayed only the keys that were still theirs. So nobody had the log between that flush and the joiners' start.

Such a replica now stays in the range. Its joiner waits until it is dead, which keeps the journals from being trimmed past it, and then becomes one more replica.
To promote the joiners at once would serve the rows 30 s sooner, but two new replicas would then let the journals go on without the old ones.
That can still happen after those 30 s, if the outage outlasts what the journals keep. To wait for ever would leave rows unreadable that three sound stores have.
