# One way to spill

**Problem.** A sort of 5 million rows, or 4 million groups, failed with 53200.
**Decision.** There is one external sort. An operator whose hash table is full sorts the rest of its input instead.
**Number.** Four operators share it, and eleven kinds of query give the same answers in 1 MB as in 1 GB.

The usual design partitions by hash, which is linear where a sort is not. We did not build it, so we have no number for what that
would gain. It needs a mechanism for each operator, with recursion for partitions that are still too large, and it loses the order of
the input. Our plans rely on that order, for `DISTINCT ON` and for a join under an `ORDER BY` that an index satisfies. A stable sort keeps
it, or can restore it from a row number.

| operator | when its memory is full |
|---|---|
| Sort | Writes a run. All runs are merged at the end, in one pass |
| Aggregate | Goes on with the groups that it has. Rows of others are sorted, and then aggregated one group at a time |
| `DISTINCT` | Sorts unseen rows by key, keeps the first of each, and sorts those back into their order |
| Hash join | Sorts both inputs and merges them. It sorts the result back only if the plan needs the order |

Files are read and written on a helper thread, since a gateway's thread serves many sessions and a write may block. A journal may
share the disk, so a statement stops short of filling it. The simulator's files are in memory, and fill up at 64 MB.

[Reports](../docs/reports.md#memory) lists what does not spill yet.
