# A foreign key that was added after DISABLE TRIGGER ALL was off

Found by the tester who worked as a user, a model.

## How it showed

The key was shown as valid, orphans committed, and its cascade did not run.

## Cause

The table had one flag for all its keys, present and future.

## Fix

A table lists the ends of keys that it has gained since. See [the ends of foreign keys](../the-ends-of-foreign-keys.md). The list is a new field of the catalog, so before version 11 such a key is refused while another is off.

## Test

`foreign_keys/turned_off::a_foreign_key_that_is_added_after_disable_trigger_all_is_enforced` and `foreign_keys/turned_off::each_partition_has_its_own_ends_of_keys`.
