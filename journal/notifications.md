# A notification is a key

**Problem.** Job queues such as River and procrastinate wake their workers with `LISTEN` and `NOTIFY`, and we refused both.
**Decision.** A notification is a key that its transaction touches, with the message in the key. A thread that has listeners subscribes to those keys.
**The number.** No new message, role or stored row. A session that neither listens nor notifies pays three tests of a flag for each transaction.

## What has to hold

A notification is heard if and only if its transaction commits, in the order of commits, at any gateway. A worker that hears of a job
must find it with its next query. And a listener must never miss one without being told, because most never poll.

## The options

These were weighed on paper. Only the last was built.

| | what it costs |
|---|---|
| The sender's gateway tells the others after the commit | A gateway that dies in between loses the message, and two gateways' messages have no order |
| A table of messages, which listeners poll | Rows to store and to delete, a read for each poll, and a reader cannot tell the order of commits from a snapshot |
| A new kind of change in the write set | Every role that looks at changes must learn it, and so must savepoints and reruns |
| **A touched key** | One more checker may be asked, about a key that can conflict with nothing |

A touch is already undone by a savepoint, carried by the journal, merged by the routers and ignored by storage. The stream already gives each
committed change exactly once and in order, through any fault, or says that its history is gone. So the guarantees are the subscriber's, which
the simulator has been checking all along. Whoever hears of an epoch takes later snapshots, so the job is there.

## Order within an epoch

The stream sorts an epoch by key. A key begins with its transaction's id, and then a counter, so a transaction's notifications stay together and in sequence.
At first the transactions of one epoch were sorted by id, in the belief that nobody could tell. [That was wrong](bugs/notifications-of-one-epoch-came-in-any-order.md), and they now go by their places in the journals.

## One bucket for each database

Spreading the keys over all buckets would spread the checkers' work, but every listening thread would then need a session with every shard.
PostgreSQL takes one lock for the commits of all its notifiers. We take none, and stop at what one checker can do. If that is ever too little, a
notification could be a mark, which asks no checker.

## Not waiting for the next query

PostgreSQL's clients count on getting their own notifications with the answer to their `COMMIT`, and other sessions' with the answer to their next query.
Here the stream may be a moment behind both. So a session that listens waits, as each transaction ends, until its subscription has reached
that transaction's epoch, for 200 ms at most.
