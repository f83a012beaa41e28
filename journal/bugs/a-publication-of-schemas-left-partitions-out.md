# A publication of schemas left partitions out

## How it showed

With `FOR TABLES IN SCHEMA`, a subscriber got none of the changes to partitions in other schemas, which PostgreSQL sends. With `publish_via_partition_root`, it got none for a partition whose parent was in another schema.

## Cause

A partition knows its ancestors' oids, but not their schemas.

## Fix

Every change of schema ends by refusing such a publication with 0A000. Publications of tables and of all tables were right. The test is of one transaction's catalog, so a publication and a partition that are made at the same moment can still pass it.

## Tests

`a_publication_of_schemas_leaves_no_partition_out`, in the session's `partitions.rs`.
