# A repair stepped over a sound file between two bad ones

Found by the tester of the fix before, a model.

## How it showed

A store that could not open two table files also deleted the rows of the sound one between them. The other stores had lost just that one, so the rows were gone. It came with [the repair of such files](a-file-that-could-not-be-opened-cost-its-store.md), and was in no release.

## Cause

The search for the end of the damage gallops, and leapt from the first bad file into the second.

## Fix

It stops at the first key of every file. Within one file it could still leap from one bad block into another, as in 0.4.0. [That was fixed later](a-sound-block-between-two-bad-ones-is-given-up.md).

## Cost

None outside a repair.

## Test

`storage/a_sound_file_between_two_lost_ones_keeps_its_rows.py`. It has no mutant.
