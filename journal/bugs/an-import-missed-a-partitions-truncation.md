# An import missed a partition's truncation

## How it showed

One transaction of the source made a partition, filled it and truncated it. Until the cut-over, the target showed the rows that were gone.
And after `VACUUM FULL` of a partitioned table, or a `TRUNCATE` of all of it, the target could not read that table.

The target also lacked the rows of a partition that came from another carried table, that had been a carried table itself, or that was attached as part of a branch.

## Cause

Partitions were published under their table's name, and PostgreSQL then leaves out their truncations. The importer guessed at those from the partitions' files.
But a truncation may keep the file, and `VACUUM FULL` changes it.

## Fix

Partitions are published under their own names, and the importer finds each one's table in the source's catalog.

- A truncation of all partitions is applied. One of only some sets the table aside, since the target has no partitions.
- A partition's rows are put in one order of columns, and found by the table's key. If it does not log that key, or alone generates a column, the table is set aside.
- A partition that is gone before the importer has seen it sets aside each partitioned table that it may have belonged to, going by their columns.
- A new file no longer counts by itself. A partition that was unlogged for a while also has only a new file, so each is listed in the publication, and PostgreSQL then refuses that.
  One that is not listed yet is still trusted in no other file.
- A partition that has changed tables counts for both, and a new branch must be empty in all its leaves.

## Tests

In tests/bugs/import: `a_partition_that_its_maker_truncates_shows_no_old_rows`, `a_partitioned_table_is_followed_through_upkeep`,
`partitions_of_any_layout_are_followed_as_one_table` and `partitions_that_change_at_random_show_only_whole_transactions`.

## Attempts to break it

A second review ran some twenty stories, each with the importer running and with it down: mixed and changing replica identities, tables without keys, moving rows, cascading foreign keys,
added and generated columns, swapped tables and partitions, `DETACH CONCURRENTLY`, exchanged partitions, and one table attached to another. Each ended equal or was refused.

One older fault showed. A partition that was made, filled, detached, emptied and attached again while the importer was down kept its rows in the target. An empty partition is now distrusted
if the stream has sent rows of it, or later sends some from before it was attached. The test is `a_new_partition_that_is_emptied_apart_shows_no_old_rows`.

A third review found two ways round that: to detach the partition above it, and to attach it again under a savepoint of its maker. The rule now covers every level, and no longer
asks for a trace of a vacuum. The test is `a_partition_that_is_emptied_in_other_ways_shows_no_old_rows`.

A fourth review added partitions to busy tables in both ways, also as branches, beside autovacuum, `VACUUM FREEZE` and `VACUUM FULL` of the catalogs, and then cut over. Both sides ended equal.
But the age of a transaction misled both ways. An older writer of a partition that had come empty set its table aside, and an older attacher hid that rows were gone.
The importer now notes which transactions had ended when it first saw a partition attached. Only those can have written it in an earlier life.
The test is `a_partition_that_is_attached_empty_is_followed_beside_older_writers`.

A fifth reader showed that both faults came back once the importer had started anew, as it also does whenever it sets a table aside, since that note was only in memory.
It is now stored in the target, with the partition's file and in the same commit. The test is `an_importer_that_starts_again_knows_when_a_partition_came`.

A sixth reader continued imports that 782cca0b and 22676c51 had begun, stored 1,000 new partitions beside 270 running transactions, and killed the importer 60 times around that commit. Each ended equal.
But `partitions_that_change_at_random_show_only_whole_transactions` failed now and then, also on 22676c51. A partition that had come with rows was truncated between the look at its file and the look at its size,
so it seemed to have come empty, and the target lacked those rows until the stream came to the truncation. The importer now looks at a new partition's file again after measuring it, which is one more query.
The test is `a_partition_that_is_truncated_while_it_is_measured_hides_no_rows`.

A seventh reader held the importer between those two looks with a lock, and meanwhile dropped or detached the new partition. Where that had partitions of its own, the reader dropped it whole,
truncated, dropped or detached its leaf, detached a middle level, or deleted the leaf's rows and vacuumed it. Each time the table was set aside before the target showed a part of a transaction.
The vacuum could not shrink the file while the importer's query waited. One that falls between two of its queries was not tried.
The random test, which is in the slow set, held in 12 runs of 12 with `SEED=1`.

## Cost

One more query to the source for each commit that changes a partitioned table, and one whenever the stream describes a partition.
During an import, a partition cannot be made unlogged, and one that is detached stays published. An unfinished import of an earlier release copies again if it has a partitioned table.
A table is still set aside if it is truncated and then gains a partition, or gains one and is then vacuumed in full, before the importer has caught up with the first of the two.
So is one whose new partition is written so soon after `ATTACH PARTITION` that the importer has not seen it empty. `PARTITION OF` has no such cost.
The stored file of a new partition ends in a snapshot of the source. For one that was stored without it, the transactions' ages count.
