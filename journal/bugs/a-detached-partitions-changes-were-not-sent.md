# A detached partition's changes were not sent

Found by the tester of connectors, a model.

## How it showed

A transaction wrote a partition, detached it, and changed the publication. Its writes were left out of the stream.

## Cause

A changed publication was recorded only as far as it named the table and its ancestors of that moment. After the detach there were none, and that record served the earlier changes too.

## Fix

A table whose ancestors change records all publications, as one that is dropped does.

## Test

`feed/a_row_is_sent_although_its_partition_is_then_detached_and_published.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
