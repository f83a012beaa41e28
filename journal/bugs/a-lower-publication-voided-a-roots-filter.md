# A lower publication voided a root's filter

Found by the tester of connectors, a model.

## How it showed

A subscriber of two publications, of which only one was via the root, got the rows that the root's filter leaves out.

## Cause

Each publication that included the root had a say, even one that sends nothing under its name.

## Fix

`Route` gives the highest table that any publication names, and the publications that name it. Rows and truncations both go by that.

## Test

`feed/a_roots_filter_holds_beside_a_publication_of_its_partitions.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
