# Two backups share a slot

## How it showed

A backup was renamed and a new one begun in its place. `--stop` of the old one ended the new one.

## Cause

The slot was named after the path alone.

## Fix

An archive has an id, which moves with it and is part of the name. Each fresh start has a name of its own too. `--stop` goes by the name that the backup has recorded.
If the backup is gone, it takes the only slot of that path, or asks which.

## Tests

`stopping_an_old_backup_leaves_the_new_one_alone` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, raced three `backup` commands at one path, six times. After `--stop`, `status` named no backup.

## Cost

A backup that is deleted without `--stop` leaves its slot, even if another is begun at its path. That command warns of it.
