# Short writes

**Problem.** After [short statements](short-statements.md), a read by key ran 27,000 instructions, but a checkout still 325,000. It missed the instruction cache 17,000 times, which is a megabyte of code.
**Decision.** Lower keyed writes, locking reads, small inserts and the statements of routines. Keep the one transaction and the one commit protocol, and take what is rare out of their way.
**The number.** A checkout's statements run 119,000 instructions for 189,000, and the whole worker 244,000 for 325,000. The aim was a third, and it was missed.

## What it gained

Callgrind counted a gateway's worker thread for 6 s under 12 pgbench clients of an ordinary role, with `--gateway-cache 0` and simulated first-level caches of 32 and 48 KB.
Each figure is of one run, before (`8d6fb8a7`) and after. *Statements* is all that `Session::run` does, the commit included. The rest is the node, the wire and Tokio, and about 5% is the thread's periodic chores.

| one transaction, in thousands | the worker's instructions | its statements' | their misses of code | and of data |
|---|--:|--:|--:|--:|
| A checkout | 325, 244 | 189, 119 | 11.6, 7.7 | 3.2, 1.7 |
| The same as text | 375, 294 | 176, 117 | 10.6, 7.3 | 3.1, 1.6 |
| The same in a function | 269, 242 | 183, 144 | 11.3, 9.1 | 5.3, 3.0 |
| An `UPDATE … RETURNING` | 106, 91 | 59, 42 | 4.7, 3.4 | 1.2, 0.6 |
| An `INSERT`, with an index | 91, 81 | 47, 38 | 3.3, 2.7 | 0.9, 0.5 |
| `BEGIN`, two reads, `COMMIT` | 99, 88 | 38, 31 | 3.4, 2.9 | 0.9, 0.6 |
| A new order of TPC-C with two lines and foreign keys | 980, 644 | 666, 307 | 33.8, 19.9 | 10.7, 5.1 |

The worker's total depends on how many requests share a turn. With 48 clients the first column began 316, 339, 258, 106, 82, 88 and 854.
The last row had only some 60 transactions, and its share of lessons for predictions was not the same in both runs.
Time was not measured apart from the other changes: see [the budget](figures-of-0.4.md#instructions).

The changes were built in two batches, and not one by one. So each one's gain is read from the functions that it replaced, in thousands of a checkout's instructions.

| change | before | after |
|---|--:|--:|
| Short writes in place of operators, with all below that a statement calls | 116 | 69 |
| Of that, rows that keep their index entries are written without looking at any | 27 | 20 |
| Predictions at a statement's start: none once all is foreseen, and values encoded in place | 17 | 6 |
| The commit's read and write set: reads join their writes before the sort, and guards take one pass | 8 | 4 |
| The start and end of a statement that asked for no lock | 3.6 | 1.4 |

## The options

| | |
|---|---|
| A second, small transaction that grows into the full one | Not built. To make and drop the state is 4,500 instructions, and a second one would repeat the rules of locks. Rare lists are boxed until first used instead. It still takes 2.2 KB |
| A pool of states | Not built, for the same reason |
| Pipelines without portals | Not built. A portal and its history cost about 3,000 instructions a statement, or a tenth, and a pipeline's second run needs the history |
| Short writes under READ COMMITTED, or with sequences or triggers | Not built. They need the operators' second look at a row, or an `Execution` to wait in. They share the cheaper reads, predictions and commit |
| A query with rival paths | Lowered once for each short path. It takes the favourite's, and leaves the runs that compare paths to the operators. Its gain was not measured |

## What we guessed wrong

- **That the operators were most of a write.** Without them the profile is flat again. Only `memcpy`, the allocator and the polling of the session's layers exceed 2% each.
- **That an incremental build measures the same code.** It does not inline the constructor of an async function, so every future is copied again. The first batch seemed to raise `memcpy` from 21,000 instructions to 30,000. In the real build it is 14,000.
- **That `Box::pin` keeps a rare branch out of the way.** It builds the future on the stack of the common path, and its code is inlined there. `rarely` makes and polls it out of line.
- **That learning was cheap.** One lesson of the new order is over 150,000 instructions. Once forecasts have held for 128 lessons, one transaction in 64 is learned from, and not one in 16.

## Failed runs

- `a_cascade_that_has_lost_its_lock_does_not_blame_a_new_child` got 40P01. It did so without these changes too: its sessions made a real cycle.
- `simulator 2011 -s on-sale` and `simulator 1008 -s migrations` never ended. A checker sent its locks again at once on each broken connection, which broke the next.
- Two tests of SQL failed once because newer scripts were put under the running binary.
- The first count of the new order, with 96 clients, did not end within its time limit under callgrind.
