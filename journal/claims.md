# Claim on every write, beside the read

## The problem

Two fans want one pair of seats. With nothing but the check at commit, the loser does a whole checkout,
gets 40001 and starts again. [Version 0.1](version-0.1.md) showed where that leads: 19 retries for each
commit on peak, and a rush that did not sell out. A *claim* is a place in a queue at the row's checker.
The loser waits, moves its snapshot up, runs the statement again, and finds the seats sold.

A claim costs an exchange with a checker, and most rows are never contested. So: claim always, or only
where contention has been seen?

## The options

1. **Always.** Every `UPDATE` or `DELETE` that is not a delta claims its rows.
2. **Only when contended** (`37088d9`). A gateway claims a row only if, in the last 10 s, it waited or lost
   on a row of the same table and bucket. `FOR UPDATE` still always claims.

Both ran alternately, three times each, on fresh data, on 15 machines with 48 cores. The machines share
their hosts with strangers, so the same build varies by half from run to run.

| | always | only when contended |
|---|---|---|
| peak at 4,000 commits/s: commit p50, ms | 52, 60, 40 | 59, 43, 41 |
| commit p99 | 103, 169, 120 | 145, 123, 89 |
| 40001 seen by clients | 0, 0, 0 | 9, 11, 7 |
| rush, 40,000 fans in 12 s: decision p99, ms | 320, 241, 232 | 461, 1,280, 292 |
| 40001 seen by clients | 0, 0, 0 | 57, 52, 64 |
| cold, closed loop: commits/s | 9,833, 10,451, 10,397 | 10,778, 9,828, 10,743 |

## Why always

The saving on cold, about 3% at the median, is inside the noise. The cost is not: each gateway thread has
to lose once before it learns, and that happens just when an event goes on sale. Option 2 also changes what
a person sees. Two `psql` sessions that update one row would not queue, but fail at commit.

The trade-off had mostly gone before it was measured, because of a third idea: **send the claim beside the
read**. A statement that finds its rows by key, or by a short range of integers, knows them before it has
read them. It asks storage and the checker at once, and gives back the rows that it turns out not to want.
A claim then costs a message but no time. Both columns above have this.

## What went wrong

**A claim of two rows deadlocked with a refund.** The first version joined all of a statement's queues at
once, on the theory that one atomic step cannot make a cycle. But a refund locks one seat and only then the
pair. A checkout that waited for the first seat already stood at the head of the second, and the refund
queued behind it. It took 29 machines at 16,000 commits/s to show one 40P01 in a run. A claim now joins each
queue only once it has its turn in the one before, which is the order in which PostgreSQL locks rows.

**Waking everyone is right once.** When a row changes, all who wait are told together, since most will find
it sold and leave. One who comes back wants the row whatever it holds, and sleeps until its turn. Otherwise
a thousand read-then-write clients would each rerun their statement a thousand times.

## Left alone

A claim is held from the first statement until the commit is in the stream, which is 20 to 30 ms on these
machines. At the target each contested pair changes hands 19 times a second, so it would be claimed about
half of the time, and the queue would show in the p99. [Round trips](round-trips.md) and [hand-overs](hand-overs.md)
have what was done about that. A claim now also passes [a window for its checker](a-checker-that-is-behind.md).
