# A sound block between two bad ones was given up

Found by the tester of the fixes to storage, a model. 0.4.0 fails its test too.

## How it showed

A row stayed unreadable if its last sound block lay between two bad ones in one file. Its bytes remained on disk.

## Cause

[The search for the end of the damage](a-repair-stepped-over-a-sound-file.md) gallops, and leapt from the first bad block into the second. No search by keys alone can rule that out, since a block's keys may be arbitrarily close.

## Fix

The search also stops wherever a sound block begins. RocksDB does not list a file's blocks. But it estimates a range's size from the files' indexes alone, so that estimate changes just where a block begins.
`block_starts` in `rocks/damage.rs` bisects for each such key within the fence, and one seek there tells whether the block is sound.

## Cost

None outside a repair. A repair takes one bisection and one seek for each block within its fence, and its store answers nothing meanwhile.

## Tests

`storage/a_sound_block_between_two_bad_ones_keeps_its_rows.py`, and `no_sound_block_between_bad_ones_is_given_up`, which has a mutant.
