# An undo missed a promoted standby

Found by the tester who tried to break the fixes of the switch, a model, by reading.

## How it showed

Two orders could leave two primaries. With two backups, one is demoted and the other's standby is promoted, and then comes `demote --undo`. Or, before `ledgerline upgrade`, `backup --stop` comes before the undo.

## Cause

The undo asked only the backup that the cluster was sealed for. At cluster version 8 that is known only by its slot, which `--stop` dropped without naming an heir.

## Fix

The undo asks every backup that it can read. At version 8, `--stop` names nobody as the heir, and keeps the slot if a standby is the heir already.

A lead remains: an undo that falls within `demote`'s write of the seal may be sealed again by `--follow`. That loses nothing, and a second undo opens the cluster.

## Test

`an_undo_heeds_the_heir_of_a_backup_that_was_not_demoted` in the crate `backup`, and `backup/a_stop_before_the_upgrade_hides_no_heir_from_an_undo.py`.
