# REINDEX failed on an old descending primary key

Found by the tester of backups and upgrades, a model.

## How it showed

After the upgrade from format 7, `REINDEX DATABASE` failed with XX000.

## Cause

Such a key counted as not stored as declared, so REINDEX tried to give the table itself new storage.

## Fix

A primary key always counts as stored as declared.

## Test

`backup/reindex_after_the_upgrade_passes_a_descending_primary_key.py`.
