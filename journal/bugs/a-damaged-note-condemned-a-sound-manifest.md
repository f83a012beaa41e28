# A damaged note condemned a sound manifest

Found by the tester who tried to break the fixes of storage, a model, before any release had it.

## How it showed

One flipped bit in `rows/SYNCED` on each replica set all three stores aside.

## Cause

The note of how far the manifest is synced had no checksum of its own.

## Fix

It has one, and a damaged note counts as none.

## Test

`storage/a_flipped_bit_in_the_manifests_note_costs_no_sound_store.py`.
