# Waiters that held up their row

**The problem.** A pipeline on four hot rows fell from 260 sales a second to 35 with 480 clients, and its p99 rose to 20 s. These are multiples of PostgreSQL 18's rate across 3 ms, from two runs of 4b4d3a08 on an idle machine with 32 cores:

| spelling | 48 clients | 480 clients |
|---|--:|--:|
| `statement` | 3.2 | 33 and 29 |
| `soldout` | 2.1 | 22 and 22 |
| `serial` | 0.47 | 4.1 and 4.3, with p99s of 77 and 80 ms |
| `pipeline` | 0.4 | **0.06 and 0.05** |
| `together` | 0.65 | 0.82 and 0.82 |
| `locked` | 1.0 | 1.26 and 1.17 |

A third run ended on a duplicate key, because two pgbench processes took the same seed from the clock. 61 of 744 pairs did. Set `PGBENCH_RANDOM_SEED=rand`.

## The cause

It was not the crowd. The simulator made 262 a second with 480 clients. On real processes, traces of all clients showed 1,072 refusals for 747 commits, and they went to the row's *holder*.

The crowd's run is the second, and **each run drops its tables and makes them again.** The forecasts had been learned in the first, and named the old tables' keys. A waiter sent such a forecast ahead, together with what it had read so far, which was the hot row.
The forecast did not say that the row would be written, so the checker granted it as a read, although the waiter stood in the row's queue. The holder's commit then met a pending reader until that grant ran out, some 200 ms later.
Only one transaction in 64 was a lesson by then, so at 35 a second the wrong forecast outlived the run. A `TRUNCATE`, a rewrite, or any wrong forecast could do the same.

## The cure

| change | why |
|---|---|
| A waiter gives back a forecast that has been refused, or that has its row only as a read | It can be of no use, and no search for deadlocks sees it |
| A statement that runs again in a queue acts on no forecast until it is granted | Each such run sent checks and lookups for a snapshot that would move again |
| After a change of schema, the next twelve transactions of each shape are lessons | Old forecasts go within a few commits |

In the simulator, 48 clients on tables that had been made again went from 23 sales a second to 139 in the first half second, and 240 clients from 28 to 183 in the first second. Warm, both make about 260.
The three were measured only together. `waiters_whose_forecasts_name_dropped_tables_do_not_hold_up_their_row` is the test.

## Two stalls that were found beside it

- Transfers stood still for 175 ms at a time, behind the forecast of a transaction that was itself waiting. The first change above ended that too.
- A delta waited at its commit behind a waiter that held nothing, which waited for a sharer, which waited for the delta's transaction. Such a waiter looks only every 800 ms, so the cycle lasted 1.4 s. The delta now passes waiters after 50 ms.
- A transaction that ran again went back to queue for the row of an earlier delta, and kept its place at the row that it had asked for first. It counted as holding nothing, so it looked only after 800 ms, while that place closed a cycle. Such a place now counts as held. Letting more deltas pass waiters, or sooner, changed nothing there.
