# A backup stalled on a slow link

Found by the tester of outside assumptions, a model.

## How it showed

After a load of 70 MB, nothing more was stored over 6 Mbit/s.

## Cause

The library allows a whole request 30 s. Eight pieces shared the link, and all ran out of time together.

## Fix

A read fails after 30 s of silence. A write's progress cannot be seen, so it gets 30 s and its bytes' time at 16 KiB/s, and that rate halves whenever a large write runs out. A store that takes a large piece and never answers is therefore noticed only after minutes.

## Test

`backup/a_continuous_backup_passes_a_load_over_a_slow_link.py`.
