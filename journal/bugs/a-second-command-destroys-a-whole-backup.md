# A second command destroys a whole backup

## How it showed

A `backup --follow` beside a plain backup into the same place deleted its rows after it had been reported whole, and reported success too.

## Cause

To finish a backup and to give it up were each a look and then a write. The second command also took any manifest for its own.

## Fix

A snapshot has one *outcome*, a file that is written only if it is not there: either that the copy is whole, or which snapshot replaces it. A manifest is written, and files
are deleted, only by whoever has won that. The first beginning is written in the same way. A command checks that a manifest is of its own snapshot.

## Tests

`a_backup_is_either_finished_or_given_up_and_never_both` forces both orders. `a_second_backup_command_destroys_no_whole_backup` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, started three `backup` commands at once at one path, in six mixes with and without `--follow`. Each time the backup was whole afterwards.

## Cost

One more small file for each backup. Older backups are read as before.
