# Intention locks

**The problem.** Clients that read a row and then write it back all run at once and all but one fail, so more clients meant fewer commits.
**The decision.** A gateway notices which queries lead to such failures, and has them queue for the row at the read, under a lock that lapses by itself.
**The number.** With 80 clients on one row, 73 failures for each commit became 1.4, and 11 commits a second became 34.

## How we knew

`SELECT balance`, then `UPDATE … SET balance = $new`, at `REPEATABLE READ`, on one row. Writers already queued, but too late: whoever waited had read a value that the
winner was about to change, and so waited only to be told to start again.

| clients | | commits/s | 40001 for each commit | lookups for each commit |
|--:|---|--:|--:|--:|
| 8 | before | 30 | 6.9 | 22 |
| | after | 50 | 0.13 | 1.5 |
| 80 | before | 11 | 73 | 62 |
| | after | 34 | 1.4 | 3.2 |

These are single runs of 5 s, side by side, on a machine that was loaded to three times its cores. Trust the counts, and not the rates. The failures that remain include those from
which each thread learns. And a commit took 30 ms there, so a queue of 80 was longer than the second for which a query may wait.

## The options

Only the last was built.

1. **Back off before reporting the failure.** It thins the crowd, but by leaving the row idle, and nobody is served in order.
2. **Lock on the retry.** A session that lost a row queues for it when it next reads it. Every transaction still fails once, and a pool retries on another connection.
3. **Lock contested rows for every reader.** A page that only shows the balance would queue among the writers.
4. **Lock for the queries that lose.** What is learned is a statement in its context, as for prefetching, and so it holds at once for whichever row becomes hot next.

## A lock that nobody asked for

Our first design held it like any other lock. Then a client that ran a `SELECT` and went to lunch would block writers, which no application expects, and two
transactions that write in one order could deadlock because one of them had *read* in another. We began to teach the deadlock detector about it, and then saw that one rule does both
jobs: the lock lapses after 250 ms, sooner than any deadlock is declared. Safety never rested on locks, so to lose one costs only the old failure.

Three more rules keep it from doing harm:

- It takes several conflicts within seconds to begin, so a test that stages one lost update sees no waiting.
- A query that locks rows which it does not write loses credit. One that is shared by many readers and few writers therefore stops.
- A delta counts only if its own column was read. Otherwise a sell-out, at which deltas do fail, would teach buyers to queue for a counter.
