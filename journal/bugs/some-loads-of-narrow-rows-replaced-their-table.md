# Some loads of narrow rows replaced their table

## How it showed

A load of over 2.7 million narrow rows, though under 200 MiB, got 40001 if anybody else wrote its table. That was so with a foreign key, a publication or a logical slot,
and for `INSERT … SELECT` under PostgreSQL's READ COMMITTED. [An earlier fix](a-load-of-narrow-rows-lost-to-a-writer.md) had mended the others.

## Cause

Beside its write, each row left a read of its parent, a lock on its key, or a step in a trail whose room doubled. That did not fit in the statement's memory, so the load was staged.

## Fix

A load of that many rows is still held back whole, and then written in a way of its own, in `load/narrow.rs`. The write set is as it was.

- It locks no keys and no parents, just as it did not when it was staged. A rival who takes one conflicts with it at the commit.
- Its parents are looked up before anything is written, and each is required once. Beyond a million their whole index is, as for a staged load. Parents among its own rows need nothing.
  Those that a deferred constraint may yet get are kept as packed cells.
- Its trail's size is known, so it gets exactly that room, or is given up at once if nobody could want it.

All of this is counted against the statement's limit and the gateway's before the first write. A load that does not fit is staged, as before. So is one whose parent is missing, which reports the error.

The default limit has room for 200 MiB of rows, their trail and a million parents. Where several keys together have more and they do not fit, whole indexes are required.
A table that is being rewritten keeps the old bound, at which its three writes for each row exceed one commit anyway.

## Tests

- `tests/bugs/schema/any_load_of_narrow_rows_commits_beside_a_writer.py`
- `tests/bugs/schema/a_load_of_narrow_rows_keeps_its_foreign_keys.py`: orphans, deferred keys, keys to the same table, and rivals that delete a parent or take a key, at three levels

## Attempts to break it

We loaded 15 sizes around the bound of a limit of 64 MB into nine kinds of table, and none ran out of memory.
With the default limit, 3.7 million rows committed beside a writer, with a foreign key and a publication under READ COMMITTED.

A second review found no orphan, duplicate or lost row. That was with 1,000 and with 1.1 million parents, of which a rival deleted one before, during and after the commit, and with savepoints,
a second load, duplicates in a primary and another unique key, deferred keys and a later change of the table. A logical slot was sent the right number of each kind of change. Two kinds of work had committed before, and failed:

- Of three or four loads that ended together, some or all got 53200. Each had seen room in the gateway before any had taken it. A load now earmarks its memory until it has written,
  and one that does not fit beside the earmarks is staged: `tests/bugs/schema/loads_of_narrow_rows_at_once_all_commit.py`.
- One transaction that loads 3 million narrow rows into one empty published table and 150 MB into another gets 54000. That is the cost below, and is left:
  `tests/bugs/schema/a_narrow_load_leaves_room_for_another_published_table.py` was [fixed later](three-kinds-of-load-were-misjudged.md). To stage the first load again would make it lose to a writer, and nobody knows at its end which of the two will come.

With the earmarks, six loads of 900,000 rows ran at once in a gateway of 1 GB, seven times over. One of the 42 got 53200 for its statement's limit of 256 MB. The cause was not found, and
it did not recur beside an idle holder of memory or in a larger gateway. Before either fix none of 24 did. Of eight at once, two are refused for the gateway's sake, then as now.

Another review found no earmark left behind. In a gateway of 320 MB, a load still committed beside a writer after four duplicates, three orphans, a cancel and two terminated sessions.
An earmark refuses nothing: it can only have another load staged. But it counts in full while its load writes, so that memory counts twice for a time.
The one 53200 stays unexplained. Loads that a rival forced to run again, beside an idle holder of memory, did not get it.

The search found [an older bug](a-load-of-slightly-fewer-rows-ran-out-of-memory.md), in loads that were just too small to be written in this way.

## Cost

Such a load is one large commit again, where it was many small ones. It takes up to 1 GB of the gateway, and a query of its table may time out while storage applies it.
In a published table it counts against the transaction's 255 MiB, as a load of wider rows does.
