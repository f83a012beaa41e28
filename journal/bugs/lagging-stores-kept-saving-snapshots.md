# Lagging stores kept saving snapshots

## How it showed

In [the load of three terabytes](../three-terabytes.md#the-convoy), stores that were given 1.4 GB grew to 4.5 and stopped answering.

Three stores of 512 MB on three busy cores show it small. Three clients rewrite 150,000 rows of 4 KB flat out, and each second one more opens a snapshot and keeps it for 25 s. Single runs:

| | seconds | rows written | the stores' processor seconds | forks completed | the largest store, MB |
|---|--:|--:|--:|--:|--:|
| Without the snapshots | 75 | 514,000 | 84 | | 631 |
| With them, f78fcee7 | 165 | 489,000 | 213 | 6 | 811 |
| With them, mended, and less optimized | 165 | 482,000 | 139 | 3 | 720 |

## Cause

- A hold outlasts its reader by a minute, and the oldest was saved first. So a store rewound one fork after another for readers that had gone, and threw each away.
- Rewinding a write costs more than applying it. Nothing limited its share of the time, although it was the store's own lag that had made the snapshots old.
- A fork had four write buffers, which is a quarter of the store's memory, and the C library kept what each saving thread had freed.

## Fix

- Only a hold that is still being renewed is saved.
- A store that has been behind in the last 20 s saves only snapshots of 150 s and more. Until then they are held in memory, so only a restart can lose them.
- After saving one, a store rests four times as long as that took, up to 150 s. The thread has a low priority.
- A fork has one write buffer's worth, in two halves. Free memory is given back afterwards.

## Test

Storage's `a_node_that_is_behind_saves_only_the_snapshots_that_last` and `the_snapshots_of_readers_that_have_ended_do_not_keep_a_later_one_from_being_saved`. No test holds the memory or the rests. The large load has not been repeated.
