# An update through a root lacked its old row

Found by the testers of connectors and of public reports, both models.

## How it showed

A root had a full identity or no primary key, and its partition a primary key. The subscriber silently missed updates.

## Cause

The sender dropped the old row by the partition's identity, while the plugin described the table by the root's.

## Fix

The plugin gets the old row, and sends it whole if either identity is full.

## Test

`feed/an_update_through_a_root_with_a_full_identity_reaches_the_subscriber.py`.
