# Lines of the log mixed in a pipe

Found by the tester of rights, a model.

## How it showed

One gateway's audit lines landed within another's long line, so a collector lost both.

## Cause

All processes share standard error, and a pipe keeps only 4,096 bytes together.

## Fix

On a pipe or a socket they take turns by a record lock (`ledgerline/src/log.rs`). A holder that writes nothing for half a second, although there is room, is taken to be paused, and passed over.

A relay in the supervisor was rejected: killing it would lose lines of changes that had committed.

## Tests

`tests/bugs/access/lines_of_the_log_stay_whole_in_a_pipe.py`.

## Cost

Two more system calls for each line.
