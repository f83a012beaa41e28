# A sound block between two bad ones is given up

Found by the tester of the fixes before, a model.

## How it showed

A row stays unreadable if its last sound block lies between two bad ones in one file. Its bytes remain on disk.

## Cause

Probably [the galloping search](a-repair-stepped-over-a-sound-file.md).

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`storage/a_sound_block_between_two_bad_ones_keeps_its_rows.py`, which is marked.
