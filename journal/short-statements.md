# Short statements

**Problem.** The gateway took 885 of a commit's 1,536 µs, against a floor of 181. A read by key ran 66,000 instructions, and a checkout 467,000.
**Decision.** Lower short queries to flat stages, run a lone one without a transaction, and take Bind, Execute and Sync as one exchange. Keep one control flow for everything in a transaction, and make that cheap.
**The number.** A read by key now runs 27,000 instructions, and a checkout 328,000. Under `peak`, lowering takes 29 to 34% off the gateway's time for a commit. That is short of the aim, which needed more than half.

## What each step gained

Callgrind counted a gateway's worker thread, with `--gateway-cache 0`, while 24 pgbench clients of an ordinary role ran 3,600 transactions. The figures include the node's turns, Tokio and
the logins, and no system call's own work. Each is of one run. The builds after the first were incremental, which inlines less. Each cell has thousands of instructions, and then allocations.

| one transaction | before | single reads and lowering | and futures, exchanges and keys | and scans by key | the last, with lowering off |
|---|--:|--:|--:|--:|--:|
| A read by key | 66, 18 | 28, 11 | 26, 10 | 27, 12 | 53, 23 |
| The same, as text | 68, 21 | | 34, 14 | 34, 15 | 59, 26 |
| The same, parsed each time | 71, 21 | | 29, 13 | 29, 13 | 58, 27 |
| Ten rows of a range | 97, 29 | 53, 24 | 47, 22 | 47, 23 | 82, 33 |
| Two rows by an index | 95, 30 | 51, 20 | 49, 21 | 50, 21 | 82, 34 |
| A join by key | 87, 26 | | 39, 15 | 40, 16 | 73, 30 |
| `BEGIN`, two reads, `COMMIT` | 173, 48 | 146, 44 | 104, 45 | 105, 45 | 125, 56 |
| An `UPDATE … RETURNING` | 144, 69 | | 117, 72 | 115, 70 | 123, 75 |
| An `INSERT`, with an index | 123, 53 | | 95, 56 | 95, 55 | 101, 58 |
| A checkout | 467, 208 | 424, 203 | 342, 193 | 328, 179 | 361, 197 |

Other changes landed between the columns. Most notably, the second no longer asks about rights before each later statement of a transaction.
A read now looks at the clock five times and not eleven, and its session is woken twice and not three times. Its system calls are the same.

Time was measured with two clusters of the last build side by side on three busy cores, one with `ledgerline.lowering = off`. Each had 256 connections of `peak` for 6 s, and clean audits.

| the gateway's µs for a commit, own code + kernel | on | off |
|---|--:|--:|
| First pair | 618 + 359 | 1,066 + 407 |
| Second | 696 + 377 | 1,031 + 464 |
| Third | 667 + 362 | 1,025 + 421 |

## The options

| | |
|---|---|
| Flat programs for writes | Not built. Their operators were only about 20,000 of a checkout's 424,000 instructions. Most of that was the reader, which a scan by key replaces for every level, trigger and routine. The rest would have been a second copy of the rules for waits and deltas |
| A second session path for statements in transactions | Not built. The layers' own code was about 1,400 instructions a statement. What cost was copying: each `await` moved a future of many kilobytes, and `memcpy` was 98,000 instructions of a checkout. Futures that are made in place left 33,000 |
| A lowered run that pages through long ranges | Not built. It gives up beyond 256 rows, and its plan then sits out 32 runs. So a statement whose ranges are only sometimes long pays one more round trip now and then |
| Lowered plans with their own code for keys | Dropped on paper. Sharing `add_bounds` costs some hundred instructions, and descending and striped indexes then worked with no change |
| A loop over connections in place of Tokio's tasks | Not built. Tokio is 4 to 5% of the gateway's samples |

## What we guessed wrong

- **That time would follow instructions.** The first step halved a read's instructions, but took only a fifth off the gateway's own time, relative to the kernel's. The allocator's one load from a free block was 3.3% of all samples, or 130 ns each.
  It now prefetches the next block, and is 2.2%.
- **That prefetching all of a session was cheap.** With the whole future it was 300 lines on each wake-up. Now each boxed future is prefetched only while it is in use.
- **That the scan by key was in use.** Its mark was first set only on internal plans, and all tests passed. The profile showed the reader still running.

## What is left

The kernel has two fifths of the gateway's samples. Of a checkout's instructions, about 75,000 are the node's turns, 45,000 predictions and early checks, and 30,000 the commit. A third of a read's are the node's.
[Short writes](short-writes.md) goes on from here.

## Failed runs

- The first run of `make test-sql TEST=lowering` failed all four tests. The tests' client forgot a header that had not been taken back.
- Two tests of `round_trips`, and later two of `sizes`, failed for reasons that other changes had brought, and have mended.
- `simulator 110 -s on-sale` failed with and without the second step: two replicas never get rid of their damage. The cause was not looked into here.
- The mutant "a single read joins a snapshot that has been requested" survived about ten minutes of `on-sale` on three cores, whose single reads seldom overlap. Seed 38 of `scores`, which was written for it, catches it. The one that ignores the snapshot's schema was caught by seed 128 of `rights`.
- The test of allocations failed once it met 67912df5, which boxes each pending lookup. That is one more allocation for each lookup that a session starts.
